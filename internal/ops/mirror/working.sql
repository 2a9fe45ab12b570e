-- What is held back. A row is never changed.
CREATE TABLE mirror_held (
    number  bigint PRIMARY KEY,
    content bytea NOT NULL
);
ALTER TABLE mirror_held ALTER content SET STORAGE EXTERNAL;

-- The listings that are under way. A mirror begins them again whenever it connects, so they need no log. Each has a row with an
-- empty key, whose absence shows that a crash has emptied the table.
CREATE UNLOGGED TABLE mirror_listed (
    ledger     text,
    is_balance boolean,
    key        text COLLATE "C",
    value      text,
    height     bigint,
    deal       uuid,
    PRIMARY KEY (ledger, is_balance, key)
);
