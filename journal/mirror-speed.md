# The speed of a mirror

## The problem

At 10,000 deals a second an auditor's mirror was 2 to 3 s behind, and should be within 2 s ([changes.md](changes.md)).

## Where the time went

The changes of a real run of the standard mix, with 17,000 deals, were recorded and played into PostgreSQL 15 in transactions of 1,300 deals, with 2,000 parts held back.
A deal has 3.8 parts, 5.2 postings, 2.1 writes and 1.5 events. These are µs of CPU for a deal on a shared machine, from two runs of each version. Go's include its collector.

| | before: Go | PostgreSQL | after: Go | PostgreSQL |
| --- | --- | --- | --- | --- |
| sifting | 8 to 13 | | 9 to 12 | |
| encoding and sending rows | 28 to 38 | | 17 to 22 | |
| `deals` | | 13 to 15 | | 13 to 14 |
| `records` | | 15 to 16 | | 14 to 15 |
| `balances` | | 7 | | 6 to 7 |
| `events` and `postings` | | 17 to 20 | | 18 to 20 |
| saving what is held, and the commit | 4 to 8 | 5 | 5 to 9 | 6 |
| all | 44 to 53 | 58 to 64 | 36 to 38 | 59 to 61 |

Except during a `COPY`, the two took turns. So a deal took nearly the 100 µs that it has, and a backlog hardly shrank. Made-up deals had suggested 66 µs.

## The design

**One goroutine sifts and encodes the next transaction while another has the last one run.** A transaction is a script of statements with finished bytes, which shares nothing with the sieve.
Scripts run in order on the one connection, and none runs after one has failed. So the argument for kills is as it was. By the figures above, PostgreSQL's one core now allows about 16,000 deals a second.
Both versions gave tables with the same rows.

**Transactions are further apart when much is held back,** by 20 µs for each part, from 50 ms up to 150. Each saves all of it: 2,000 parts are 690 KB, and take PostgreSQL 7 ms.
Twenty of those a second would take a third of the time that is to spare. This was not timed by itself.

## What it gained

`tools/mirror.sh 10000 12 auditor`, without its last comparison of the tables, ran 1aecbc8e with and without the change, alternately and three times, on one 32-core virtual machine.

| | before | after |
| --- | --- | --- |
| the lag: a run's median, s | 2.66 (2.54 to 4.11) | 1.24 (1.10 to 1.29) |
| and its worst | 4.46 (4.29 to 7.17) | 1.70 (1.60 to 1.80) |
| listing the first state, s | 7 (6 to 9) | 4 (4 to 5) |
| the mirror's CPU for a deal, µs | 70 (64 to 70) | 64 (64 to 65) |
| the cores' wait for their host, s in all | 16 (12 to 47) | 3 (0 to 8) |

The host was harder on the old version, so the fairest pair is the one with waits of 12 and 8 s, in which deals took equally long: 2.54 s against 1.29.
Runs of 12 s do not show what happens once the indexes outgrow PostgreSQL's memory.

On four crowded cores that also had the validators, `mirror --once` took 5.2 s (5.0 to 6.1) for 44,000 deals before, and 4.4 s (4.1 to 5.7) after. The gain needs a free core.

## Options

| | result |
| --- | --- |
| `COPY` for `deals` | 8.5 µs in place of 13. A deal may come twice after a cut, so it needs a look-up first, or a second route. Not kept |
| deleting and copying `records`, since nine writes in ten are of new keys | not tried. A member's own triggers and foreign keys would see deletions that never happened |
| doubling the buffers, since growing them was a tenth of Go's profile | no gain that showed: 11 to 18 µs against 15 |
| fewer indexes | not tried. Each is a key, or serves the joins and the handling of a cut |
| smaller transactions | the wrong way, for the reason above |
| several connections | they cannot become visible together |

## After the mirror learned to name splits

It then wrote an indexed row for each part of a deal, and its lag at 10,000 deals a second went from 1.4 s to 2.2. `mirror --once` took the same 30,000 deals into PostgreSQL 15 on eight shared cores, and the server logged each statement's time.

| ms in the server, in each run | the table `parts` | reading arrays and planning | all |
| --- | --- | --- | --- |
| before | 239, 277 | 612, 741 | 2,651, 2,933 |
| one row for the parts of a deal | 82 | 743 | 2,764 |
| and plans that ignore the values | 88, 102 | 538, 545 | 2,271, 2,594 |

The whole is too noisy to show the first change by itself, and it was taken back, since [released mirrors have the old table](bugs/upgrade-refuses-mirror.md). We had guessed that planning was most of the second column, but reading JSON is.

### JSON is read row by row

The arrays of arguments, results and records were of `jsonb`, which PostgreSQL reads while it binds a statement, and it keeps what it allocates for each value until the end. They are now of `text`, and are cast in the
statement. `mirror --once` took the same 32,000 deals into PostgreSQL 15 on eight cores, in turn.

| ms in the server, in each run | binding `deals` and `records` | all |
| --- | --- | --- |
| arrays of `jsonb` | 571, 652 | 2,537, 2,442 |
| arrays of `text` | about 70 and 55 | 2,237, 1,977 |
| and no search of an empty table of unindexed rows | about 60 | 2,094. Within the noise, so not kept |

`tools/mirror.sh 10000 12 auditor`, without its last comparison of the tables, then ran three times alternately on one 32-core machine. Neither commit was built by the compiler's profile.

| | f2e4e660 | bc59d041 |
| --- | --- | --- |
| the lag: a run's median, s | 3.48, 0.84, 1.60 | 1.28, 1.53, 1.19 |
| and its worst | 5.68, 1.17, 2.73 | 1.66, 2.10, 1.56 |
| the mirror's CPU for a deal, µs | 63, 72, 67 | 90, 93, 93 |

No gap in the lag shows, though f2e4e660's runs vary widely. The mirror's own process takes 39% more CPU than it did, which we have not looked into.
