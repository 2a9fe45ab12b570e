package validator

import "harbourline.example/calltree/internal/validator/archive"

// ForgetHistory takes an operator's word that the history which a stopped validator lacks below a height is lost for good.
func ForgetHistory(cfg Config, below uint64) error {
	f, err := lockStopped(cfg.Dir)
	if err != nil {
		return err
	}
	defer f.close()
	return archive.Forget(f.path(archiveDir), f.path(archiveDir, asideName()), below)
}
