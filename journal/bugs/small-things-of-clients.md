# Small faults of the commands

Testers of 356aa418 found these. None of the fixes has a cost worth measuring.

| how it showed | cause | fix | test |
| --- | --- | --- | --- |
| A file with a withdrawn line never ended its name | The status of an id shows no withdrawal | Lines with no status are looked up as calls | `TestEveryRunOfAFileEnds` |
| `accept --outcomes` refused a saved stream of the gateway | Some lines have only a cursor | Those are passed over | `TestRejectionsAreReadFromEveryKindOfOutput` |
| `prepare` did not learn the contract's version | It asked with only the first key, which was revoked | It tries each key of the parties | `testPairedDelegates` |
| `delegate add` failed under the name of a revoked key, with no remedy | It found that key's file | It names the file to delete | `testPairedDelegates` |
