//go:build !unix

package identity

import "os"

// CheckPrivate only finds the file, since here its mode says nothing about who may read it.
func CheckPrivate(path string) error {
	_, err := os.Stat(path)
	return err
}
