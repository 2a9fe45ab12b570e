# A survivor's sound blocks were thrown away with the rest of its folder

**Found by** a tester of e06120f6.

**How it showed.** `recover --from` dropped a whole folder or file for a damaged state, and the cut then undid a payment that was in its log. `validator backup` wrote
nothing if one part was gone. Both called a read-only folder "in use".

**Cause.** A folder was taken whole or not at all. Its lock was opened for writing, and any error meant that it was held.

**Fix.** Each part is read by itself, even in a file that is cut short. A backup has whatever is left, with the farewell of a lost folder, and names what it lacks.
A reader that cannot write the lock takes a shared one. A block's certificate is looked for in all of every source's history.

**Cost.** `validator backup` succeeds on a folder with no state. `verify-backup` refuses that file.

**Test.** `TestASurvivorGivesWhicheverPartsItHas` and `TestAFileHasTheFarewellOfAFolderThatIsLost`.
