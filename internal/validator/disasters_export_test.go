package validator

import "harbourline.example/calltree/wire"

// HandoversIn returns those in the checkpoint of a stopped validator.
func HandoversIn(cfg Config) ([]*wire.Certificate, error) {
	found, err := cfg.survey(&folder{dir: cfg.Dir}, cfg.Name)
	if found.View == nil {
		return nil, err
	}
	return found.View.Handovers, err
}
