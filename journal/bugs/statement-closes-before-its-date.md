# A statement closed before its date, and `sign` said that nobody was missing

`statement --to` a time that had not come closed at the present and exited with 0, so it passed for the whole period's. It is now refused.

`sign` works offline and cannot know whether a delegate's key is paired, yet it said "Yet to sign nobody" of a file that `submit` then refused.
It now says that a paired key needs a second.
