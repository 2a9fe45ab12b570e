# `LedgerStalled` paged for a healthy ledger, and nothing paged for the last spare seat

The rule looked for a change of height within 20 s, and a Prometheus that scrapes every 30 s never has two samples in that time. The validator
now exports the age of its last block, so one sample is enough. `Overloaded` had the same weakness. `NoSpareSeat` goes by the seats that
answer the best connected validator that is watched. `deploy/alerts_test.yml` runs these rules on samples that are 30 s apart.
