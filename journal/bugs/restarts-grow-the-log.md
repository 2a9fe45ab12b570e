# Each start added 1 MiB to the Simplex log

**Found by:** a model that tested ordering, the block path and storage.

**How it showed.** A validator that stopped at each start was restarted 420 times. That filled the disk of `order/`, after which it could not start at all.

**Cause.** Every start begins a file, which is padded with zeros, and files were dropped only by pruning while the validator ran.

**Fix.** A start first deletes the files that name no height, but for the one with the latest vote record. It also moves the records of a short last
file into the new one, so starts that each add a record or two leave no file behind either.

**Tests.** `TestStartsThatAddLittleLeaveNoFileBehind`.

**Cost.** A start copies up to 4 MiB and one block.

**A panic when short of descriptors** was seen once. We started a validator of each engine with every limit from 4 to 36. From 8 on it either ran or
stopped with the reason. Below that, Go's runtime cannot start, and exits with 2, which the unit restarts. We found no fault of ours.
