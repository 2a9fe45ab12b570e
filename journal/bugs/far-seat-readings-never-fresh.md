# A leader could wait for ever for five fresh clock readings

**Found by:** a model that fixed the engines, with `TestAnyFiveValidatorsMakeProgress`.

**How it showed.** In four of 400 seeds, five validators were up and one was far from the rest. The ledger made only empty blocks, and no call was ordered.

**Cause.** The leader asked for readings once in each gap and usual round trip. The distant seat's answer always arrived just when the others had grown
too old, so five were never fresh together.

**Fix.** When one question has not been enough, the leader asks often enough to keep every seat's reading fresh.

**Tests.** `TestALeaderHasFiveFreshReadingsHoweverFarTheFifthSeatIs`.
