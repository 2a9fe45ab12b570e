package format1

import "time"

// hostZone is the machine's time zone. It is read before the program's main function makes UTC the local one.
var hostZone = time.Local

// inHostZone makes the machine's zone the local one, and returns a function that undoes that. Format 1 ran contracts in
// that zone, so a block gives what was certified only if it is replayed there.
//
// A contract can reach the zone through any function of package time, so nothing less than the global variable will do.
// Other goroutines read it too, but only to show a time, and either value is right for that.
func inHostZone() (undo func()) {
	usual := time.Local
	setLocal(hostZone)
	return func() { setLocal(usual) }
}

//go:norace
func setLocal(zone *time.Location) { time.Local = zone }
