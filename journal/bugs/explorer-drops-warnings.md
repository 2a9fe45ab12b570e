# The explorer dropped warnings, and believed a liar

It showed only `health`'s problems, so the warning of one or two validators left every ledger "healthy". Such a ledger is now *warned*. With two
seats dead, a liar was the only seat shown as ready. No seat now counts as ready if at most f say so while more than f say that they are stalled.
A seat's own claims name it as their source, and a problem that lasts only a beat or two stays for 10 s, so that the banner does not flicker.

Three smaller faults went with these. A call could be drawn before its caller, since each is timed by its own ledger's clock. A link to a
refused attempt named only the deal, and opened its later commit. Long problems and methods' names pushed the rest out of view.
