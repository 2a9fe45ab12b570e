# Backups that started together deleted each other's scratch folders

**Found by** a tester of e06120f6.

**How it showed.** `validator backup` into a shared folder failed now and then with "no such file or directory".

**Cause.** A scratch folder was made and only then locked. In between, another command took it for one that a kill had left.

**Fix.** A command tries again until its folder is both locked and still there.

**Test.** `TestCommandsThatStartTogetherKeepTheirScratchFolders`.

**Cost and limits.** None.
