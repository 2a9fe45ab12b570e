package storage

import (
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"

	"harbourline.example/calltree/internal/durable"
)

// ErrUnmounted means that a folder lies where the machine is meant to mount a disk, and has not.
var ErrUnmounted = errors.New("its disk is not mounted")

// The tests replace these tables, since they cannot mount a disk.
var declaredMounts, presentMounts = "/etc/fstab", "/proc/self/mounts"

// refuseBareMountPoint compares paths with their links followed, since a table may name a mount point by way of one.
func refuseBareMountPoint(location string) error {
	whole, err := filepath.Abs(location)
	if err != nil {
		return err
	}
	folder, present := durable.Target(whole), mountPoints(presentMounts)
	for _, listed := range mountPoints(declaredMounts) {
		point := durable.Target(listed)
		isBetween := func(mounted string) bool { return isWithin(mounted, point) && isWithin(folder, mounted) }
		if len(present) > 0 && isWithin(folder, point) && !slices.ContainsFunc(present, isBetween) {
			return fmt.Errorf("%s: %w: %s lists one for %s. Mount it, or take it out of that file",
				location, ErrUnmounted, declaredMounts, listed)
		}
	}
	return nil
}

func isWithin(folder, point string) bool { return strings.HasPrefix(folder+"/", point+"/") }

// mountPoints returns those of a table in the format of fstab(5).
func mountPoints(table string) (points []string) {
	text, _ := os.ReadFile(table) // Not every system has it.
	for line := range strings.Lines(string(text)) {
		if fields := strings.Fields(line); len(fields) > 1 && !strings.HasPrefix(fields[0], "#") && filepath.IsAbs(fields[1]) {
			points = append(points, filepath.Clean(strings.ReplaceAll(fields[1], `\040`, " ")))
		}
	}
	return points
}
