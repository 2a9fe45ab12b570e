# A list of byte-sized enums was rejected, and base64 skipped their check

**Found by** a tester of e06120f6, on a devnet.

**How it showed.** For a `uint8` with `MarshalText` and `UnmarshalText`, the arguments `["read","pay"]` were rejected, even from another contract. `"/w=="` committed with the value 255.

**Cause.** The reader took any slice of byte-sized elements for bytes, while the writer used the elements' methods.

**Fix.** From format 6, such arguments and results are lists, and each element goes through its method. An element with no method for writing is still sent in base64, and each byte of
that goes through its `UnmarshalJSON`. With only `UnmarshalText`, base64 is taken from contracts and not from clients. Our first form refused both, which a second tester found.
Stored records are read in both forms, as before.

**Cost.** A client that sent base64 to get round the bug must send the list.

**Test.** `TestAListOfByteSizedEnumsIsReadByTheirMethod` in `contract`.
