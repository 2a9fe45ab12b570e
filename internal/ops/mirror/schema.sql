CREATE TABLE mirror (
    layout     integer NOT NULL,
    consortium text NOT NULL,
    member     text NOT NULL,
    -- Each transaction changes this, and only if it is still what its mirror last saw.
    turn       bigint NOT NULL DEFAULT 0,
    progress   bytea,
    only_one   boolean PRIMARY KEY DEFAULT true CHECK (only_one)
);
ALTER TABLE mirror ALTER progress SET STORAGE EXTERNAL;

CREATE TABLE ledgers (
    ledger text PRIMARY KEY,
    height bigint NOT NULL,
    time   timestamptz NOT NULL,
    cursor text NOT NULL,
    listed boolean NOT NULL,
    held   integer NOT NULL,
    shown_to timestamptz NOT NULL
);

CREATE TABLE deals (
    deal      uuid PRIMARY KEY,
    root      text NOT NULL,
    submitter text,
    id        text COLLATE "C",
    signers   text[],
    method    text,
    args      jsonb,
    result    jsonb,
    ledger    text NOT NULL,
    height    bigint NOT NULL,
    time      timestamptz NOT NULL
);
CREATE INDEX ON deals (id) WHERE id IS NOT NULL;

CREATE TABLE events (
    deal     uuid NOT NULL,
    ledger   text NOT NULL,
    height   bigint NOT NULL,
    position integer NOT NULL,
    time     timestamptz NOT NULL,
    number   integer NOT NULL,
    contract text NOT NULL,
    name     text NOT NULL,
    data     jsonb
);
CREATE INDEX ON events (deal);
CREATE INDEX ON events (deal) WHERE contract = '' AND name = 'split';
-- A table with no key needs this, or PostgreSQL refuses to change its rows once it is published.
ALTER TABLE events REPLICA IDENTITY FULL;

CREATE TABLE postings (
    deal     uuid NOT NULL,
    ledger   text NOT NULL,
    height   bigint NOT NULL,
    position integer NOT NULL,
    time     timestamptz NOT NULL,
    key      text COLLATE "C" NOT NULL,
    amount   bigint NOT NULL,
    balance  bigint NOT NULL
);
CREATE INDEX ON postings (deal);
ALTER TABLE postings REPLICA IDENTITY FULL;

CREATE TABLE records (
    key    text COLLATE "C" PRIMARY KEY,
    value  jsonb NOT NULL,
    height bigint NOT NULL,
    deal   uuid
) WITH (fillfactor = 70);

CREATE TABLE balances (
    key     text COLLATE "C" PRIMARY KEY,
    balance bigint NOT NULL
) WITH (fillfactor = 70);

-- Where each part of a deal across ledgers is.
CREATE TABLE parts (
    deal   uuid NOT NULL,
    ledger text NOT NULL,
    height bigint NOT NULL
);
CREATE INDEX ON parts (deal);
ALTER TABLE parts REPLICA IDENTITY FULL;

-- The ledgers that may have a part which the member cannot see, in a block up to that height.
CREATE TABLE unseen (LIKE parts);
ALTER TABLE unseen REPLICA IDENTITY FULL;

-- The parts that the mirror has seen a cut take away, and those that it cannot rule out until a ledger reaches a batch.
CREATE TABLE lacking (
    deal    uuid,
    ledger  text,
    certain boolean NOT NULL,
    peer    text,
    sent    boolean,
    batch   bigint,
    PRIMARY KEY (deal, ledger)
);

-- A row that an index of the owner's cannot hold goes to one of these. A query of the parent reads it, but no index is inherited.
CREATE TABLE deals_unindexed (PRIMARY KEY (deal)) INHERITS (deals);
CREATE TABLE events_unindexed () INHERITS (events);
CREATE INDEX ON events_unindexed (deal);
ALTER TABLE events_unindexed REPLICA IDENTITY FULL;
CREATE TABLE postings_unindexed () INHERITS (postings);
CREATE INDEX ON postings_unindexed (deal);
ALTER TABLE postings_unindexed REPLICA IDENTITY FULL;
CREATE TABLE records_unindexed (PRIMARY KEY (key)) INHERITS (records);
CREATE TABLE balances_unindexed (PRIMARY KEY (key)) INHERITS (balances);

-- The parts of committed deals that a ledger or an outside system lacks now, or may lack. A later event takes a split back.
CREATE VIEW splits AS
SELECT deal, dropped_by, bool_or(certain) AS certain FROM (
    SELECT deal, ledger AS dropped_by, certain FROM lacking WHERE deal IN (SELECT deal FROM deals)
    UNION ALL
    SELECT split.deal, split.data->>'dropped_by', true
    FROM events split
    WHERE split.contract = '' AND split.name = 'split' AND NOT EXISTS (
        SELECT FROM events later
        WHERE later.deal = split.deal AND later.ledger = split.ledger AND later.contract = ''
            AND (later.height, later.position, later.number) > (split.height, split.position, split.number)
            AND (later.name = 'mended' AND later.data->'applied_by' = split.data->'dropped_by'
                OR later.name = 'booked' AND later.data->'order' = split.data->'order'
                    AND split.data->>'verb' IS DISTINCT FROM 'cancel'))) AS named
GROUP BY deal, dropped_by;
