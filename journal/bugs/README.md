# Known bugs

This is the list that testers are given. The [known issues](../../README.md#known-issues) are the open bugs. Each other file in this folder is one bug, or one
group of early bugs, with its cause, its fix and its test. A bug that has a file and is no known issue has been fixed, so it is a new bug if it shows again.
