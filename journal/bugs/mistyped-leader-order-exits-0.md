# A mistyped `leader` command exits with 0

`calltree leader stepdown cash` printed the help and exited with 0, so a script for maintenance went on although the validator still led. `leader` is now
made like every other group of commands, and exits with 2. `cli/help_test.go` has that line among its mistakes.
