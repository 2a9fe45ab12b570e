# `health` named no slow disk, starved CPU, lossy link or overload

A validator spoke only if it was far slower than the median seat, as its reason for declining to lead. So nothing was said of a follower that
was a little sick, of a trouble that all seats shared, of lost packets or of an overload.

Each validator now measures its own vitals (`internal/validator/vitals.go`) and sends numbers, which `health`, the alerts and the explorer judge
by the same thresholds. They are not warnings, since three warnings fail `health`, and that would hold up the restart that mends them.
The lack of CPU is the share of ten naps a second that end over 3 ms late. The kernel's count of waits for a core misses a stopped process.
A process that is stopped for 10 ms in every 20 should show 35%, and showed 45% on a busy machine.
