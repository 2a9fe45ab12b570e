package durable

import "os"

// replace is not atomic, since Windows has no such rename.
var replace = os.WriteFile
