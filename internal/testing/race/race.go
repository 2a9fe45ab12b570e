// Package race lets a test's deadline allow for the race detector.
package race

// Slowdown is how many times as long code may take in this build as in an ordinary one.
const Slowdown = slowdown
