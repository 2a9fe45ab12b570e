CREATE TABLE mirror (
    layout     integer NOT NULL,
    consortium text NOT NULL,
    member     text NOT NULL,
    progress   bytea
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
