//go:build !linux

package mark

func inMemory(string) bool { return false }
