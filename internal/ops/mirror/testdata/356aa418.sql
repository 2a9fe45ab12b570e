SET statement_timeout = 0;
SET lock_timeout = 0;
SET idle_in_transaction_session_timeout = 0;
SET client_encoding = 'UTF8';
SET standard_conforming_strings = on;
SELECT pg_catalog.set_config('search_path', '', false);
SET check_function_bodies = false;
SET xmloption = content;
SET client_min_messages = warning;
SET row_security = off;
SET default_tablespace = '';
SET default_table_access_method = heap;
CREATE TABLE public.balances (
    key text NOT NULL COLLATE pg_catalog."C",
    balance bigint NOT NULL
)
WITH (fillfactor='70');
CREATE TABLE public.balances_unindexed (
)
INHERITS (public.balances);
CREATE TABLE public.deals (
    deal uuid NOT NULL,
    root text NOT NULL,
    submitter text,
    id text COLLATE pg_catalog."C",
    signers text[],
    method text,
    args jsonb,
    result jsonb,
    ledger text NOT NULL,
    height bigint NOT NULL,
    "time" timestamp with time zone NOT NULL
);
CREATE TABLE public.deals_unindexed (
)
INHERITS (public.deals);
CREATE TABLE public.events (
    deal uuid NOT NULL,
    ledger text NOT NULL,
    height bigint NOT NULL,
    "position" integer NOT NULL,
    "time" timestamp with time zone NOT NULL,
    number integer NOT NULL,
    contract text NOT NULL,
    name text NOT NULL,
    data jsonb
);
ALTER TABLE ONLY public.events REPLICA IDENTITY FULL;
CREATE TABLE public.events_unindexed (
)
INHERITS (public.events);
ALTER TABLE ONLY public.events_unindexed REPLICA IDENTITY FULL;
CREATE TABLE public.lacking (
    deal uuid NOT NULL,
    ledger text NOT NULL,
    certain boolean NOT NULL,
    peer text,
    sent boolean,
    batch bigint
);
CREATE TABLE public.ledgers (
    ledger text NOT NULL,
    height bigint NOT NULL,
    "time" timestamp with time zone NOT NULL,
    cursor text NOT NULL,
    listed boolean NOT NULL,
    held integer NOT NULL,
    shown_to timestamp with time zone NOT NULL
);
CREATE TABLE public.mirror (
    layout integer NOT NULL,
    consortium text NOT NULL,
    member text NOT NULL,
    turn bigint DEFAULT 0 NOT NULL,
    progress bytea,
    only_one boolean DEFAULT true NOT NULL,
    CONSTRAINT mirror_only_one_check CHECK (only_one)
);
ALTER TABLE ONLY public.mirror ALTER COLUMN progress SET STORAGE EXTERNAL;
CREATE TABLE public.parts (
    deal uuid NOT NULL,
    ledger text NOT NULL,
    height bigint NOT NULL
);
ALTER TABLE ONLY public.parts REPLICA IDENTITY FULL;
CREATE TABLE public.postings (
    deal uuid NOT NULL,
    ledger text NOT NULL,
    height bigint NOT NULL,
    "position" integer NOT NULL,
    "time" timestamp with time zone NOT NULL,
    key text NOT NULL COLLATE pg_catalog."C",
    amount bigint NOT NULL,
    balance bigint NOT NULL
);
ALTER TABLE ONLY public.postings REPLICA IDENTITY FULL;
CREATE TABLE public.postings_unindexed (
)
INHERITS (public.postings);
ALTER TABLE ONLY public.postings_unindexed REPLICA IDENTITY FULL;
CREATE TABLE public.records (
    key text NOT NULL COLLATE pg_catalog."C",
    value jsonb NOT NULL,
    height bigint NOT NULL,
    deal uuid
)
WITH (fillfactor='70');
CREATE TABLE public.records_unindexed (
)
INHERITS (public.records);
CREATE VIEW public.splits AS
 SELECT named.deal,
    named.dropped_by,
    bool_or(named.certain) AS certain
   FROM ( SELECT lacking.deal,
            lacking.ledger AS dropped_by,
            lacking.certain
           FROM public.lacking
          WHERE (lacking.deal IN ( SELECT deals.deal
                   FROM public.deals))
        UNION ALL
         SELECT split.deal,
            (split.data ->> 'dropped_by'::text),
            true
           FROM public.events split
          WHERE ((split.contract = ''::text) AND (split.name = 'split'::text) AND (NOT (EXISTS ( SELECT
                   FROM public.events later
                  WHERE ((later.deal = split.deal) AND (later.ledger = split.ledger) AND (later.contract = ''::text) AND (ROW(later.height, later."position", later.number) > ROW(split.height, split."position", split.number)) AND (((later.name = 'mended'::text) AND ((later.data -> 'applied_by'::text) = (split.data -> 'dropped_by'::text))) OR ((later.name = 'booked'::text) AND ((later.data -> 'order'::text) = (split.data -> 'order'::text)) AND ((split.data ->> 'verb'::text) IS DISTINCT FROM 'cancel'::text))))))))) named
  GROUP BY named.deal, named.dropped_by;
CREATE TABLE public.unseen (
    deal uuid NOT NULL,
    ledger text NOT NULL,
    height bigint NOT NULL
);
ALTER TABLE ONLY public.unseen REPLICA IDENTITY FULL;
INSERT INTO public.balances VALUES ('cash/bank/a', 10);
INSERT INTO public.balances VALUES ('title/bank/a', 10);
INSERT INTO public.deals VALUES ('ab000000-0000-0000-0000-000000000001', 'title', 'alice', 'sale1', '{alice}', 'bank.sell', '[10]', NULL, 'title', 2, '0001-01-01 00:00:00+00');
INSERT INTO public.events VALUES ('ab000000-0000-0000-0000-000000000001', 'cash', 2, 0, '0001-01-01 00:00:00+00', 0, 'bank', 'paid', NULL);
INSERT INTO public.events VALUES ('ab000000-0000-0000-0000-000000000001', 'title', 2, 0, '0001-01-01 00:00:00+00', 0, 'bank', 'paid', NULL);
INSERT INTO public.ledgers VALUES ('title', 3, '0001-01-01 00:00:00+00', '3.0', true, 1, '0001-12-31 23:59:59.999+00 BC');
INSERT INTO public.ledgers VALUES ('cash', 2, '0001-01-01 00:00:00+00', '2.0', true, 0, '0001-01-01 00:00:00+00');
INSERT INTO public.mirror VALUES (2, 'consortium', 'alice', 8491375274596125543, '\x277f03010105736965766501ff8000010201054c616e657301ffb4000105426567756e010200000028ffb3040101176d61705b737472696e675d2a6d6972726f722e6c616e6501ffb400010c01ff820000ff92ff81030102ff8200010b0106437572736f7201ff8400010454696d6501ff86000106436f756e747301ff8a000109426567696e6e696e6701ff8c00010448656c6401ffa600010853656e64696e677301ffae0001064c617465737401ffb00001064c69737465640102000108507265666978657301ff92000106556e7375726501020001075265616368656401ffb200000045ff8303010106437572736f7201ff8400010501064865696768740106000105496e64657801060001044d61726b010c00010443757473010600010552756c6573010c00000010ff850501010454696d6501ff8600000028ff89040101176d61705b737472696e675d6d6972726f722e636f756e7401ff8a00010c01ff8800003dff87030102ff88000104010453656e74010600010852656365697665640106000108457870656c6c656401020001094c6576656c6c696e67010200000047ff8b03010109626567696e6e696e6701ff8c0001040106486569676874010600010654696d654d730104000106436f756e747301ff8a00010954656e74617469766501020000001dffa50201010e5b5d2a6d6972726f722e7061727401ffa60001ff8e0000ff82ff8d030102ff8e00010a01044465616c01ff900001064c6564676572010c000106486569676874010600010654696d654d7301040001084c6576656c6c65640102000107536574746c65640102000106556e7265616401ff920001094465636964656441740106000107486f6c6465727301ff920001054c61636b7301ffa4000000ffbcff8f030101044465616c01ff9000010f0105496e6465780106000104526f6f74010c0001095265666572656e6365010c0001095375626d6974746572010c0001024944010c0001075369676e65727301ff920001064d6574686f64010c00010441726773010a000106526573756c74010a0001074c65646765727301ff920001075265636f72647301ff96000108506f7374696e677301ff9a0001064576656e747301ff9e0001054c6f63616c01020001054261746368010600000016ff91020101085b5d737472696e6701ff9200010c000024ff95020101155b5d636c69656e742e5265636f72644368616e676501ff960001ff94000037ff930301010c5265636f72644368616e676501ff9400010301034b6579010c0001044a534f4e010a0001074c6f6748656164010200000025ff99020101165b5d636c69656e742e42616c616e63654368616e676501ff9a0001ff98000043ff970301010d42616c616e63654368616e676501ff9800010401034b6579010c000106416d6f756e74010400010742616c616e63650104000104476f6e65010200000021ff9d020101125b5d636c69656e742e4465616c4576656e7401ff9e0001ff9c000036ff9b030101094465616c4576656e7401ff9c0001030108436f6e7472616374010c0001044e616d65010c00010444617461010a00000027ffa3040101166d61705b737472696e675d6d6972726f722e6c61636b01ffa400010c01ffa0000040ff9f030102ffa000010501064c6564676572010c000103456e6401ffa2000105426174636801060001074365727461696e01020001054c6576656c01020000002dffa103010103656e6401ffa2000103010450656572010c00010453656e740102000105537461727401060000001fffad020101105b5d6d6972726f722e73656e64696e6701ffae0001ffa800003affa70301010773656e64696e6701ffa8000103010648656967687401060001074261746368657301ffac000107486f6c6465727301ff920000002affab040101196d61705b737472696e675d6d6972726f722e6261746368657301ffac00010c01ffaa00001fffa9030102ffaa0001020105416674657201060001044c617374010600000020ffaf040101106d61705b737472696e675d696e74363401ffb000010c0104000026ffb1040101156d61705b6d6972726f722e656e645d75696e74363401ffb20001ffa201060000fe015cff800102057469746c65010103000201046361736801030001010101fa71062459afff010104636173680101000001010102057469746c65012061623030303030303030303030303030303030303030303030303030303030320105616c696365010573616c6532010105616c696365010962616e6b2e73656c6c01045b31305d020104636173680101010f7469746c652f62616e6b2f6c617374010132000101010c7469746c652f62616e6b2f6101140128000101010462616e6b010470616964000001057469746c65010301fa71062459afff0001010103010104636173680102010300010104636173680001010c7469746c652f62616e6b2f612801010302010463617368010100030104636173680000000463617368010102000201057469746c6502020001010101fa71062459afff0101057469746c650201000003000101030201057469746c650101000001057469746c6500020000', true);
INSERT INTO public.parts VALUES ('ab000000-0000-0000-0000-000000000001', 'cash', 2);
INSERT INTO public.parts VALUES ('ab000000-0000-0000-0000-000000000001', 'title', 2);
INSERT INTO public.postings VALUES ('ab000000-0000-0000-0000-000000000001', 'cash', 2, 0, '0001-01-01 00:00:00+00', 'cash/bank/a', 10, 10);
INSERT INTO public.postings VALUES ('ab000000-0000-0000-0000-000000000001', 'title', 2, 0, '0001-01-01 00:00:00+00', 'title/bank/a', 10, 10);
INSERT INTO public.records VALUES ('cash/bank/last', '1', 2, 'ab000000-0000-0000-0000-000000000001');
INSERT INTO public.records VALUES ('title/bank/last', '1', 2, 'ab000000-0000-0000-0000-000000000001');
ALTER TABLE ONLY public.balances
    ADD CONSTRAINT balances_pkey PRIMARY KEY (key);
ALTER TABLE ONLY public.balances_unindexed
    ADD CONSTRAINT balances_unindexed_pkey PRIMARY KEY (key);
ALTER TABLE ONLY public.deals
    ADD CONSTRAINT deals_pkey PRIMARY KEY (deal);
ALTER TABLE ONLY public.deals_unindexed
    ADD CONSTRAINT deals_unindexed_pkey PRIMARY KEY (deal);
ALTER TABLE ONLY public.lacking
    ADD CONSTRAINT lacking_pkey PRIMARY KEY (deal, ledger);
ALTER TABLE ONLY public.ledgers
    ADD CONSTRAINT ledgers_pkey PRIMARY KEY (ledger);
ALTER TABLE ONLY public.mirror
    ADD CONSTRAINT mirror_pkey PRIMARY KEY (only_one);
ALTER TABLE ONLY public.records
    ADD CONSTRAINT records_pkey PRIMARY KEY (key);
ALTER TABLE ONLY public.records_unindexed
    ADD CONSTRAINT records_unindexed_pkey PRIMARY KEY (key);
CREATE INDEX deals_id_idx ON public.deals USING btree (id) WHERE (id IS NOT NULL);
CREATE INDEX events_deal_idx ON public.events USING btree (deal);
CREATE INDEX events_deal_idx1 ON public.events USING btree (deal) WHERE ((contract = ''::text) AND (name = 'split'::text));
CREATE INDEX events_unindexed_deal_idx ON public.events_unindexed USING btree (deal);
CREATE INDEX parts_deal_idx ON public.parts USING btree (deal);
CREATE INDEX postings_deal_idx ON public.postings USING btree (deal);
CREATE INDEX postings_unindexed_deal_idx ON public.postings_unindexed USING btree (deal);
