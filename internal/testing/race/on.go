//go:build race

package race

const slowdown = 5
