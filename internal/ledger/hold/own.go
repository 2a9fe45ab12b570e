package hold

// own passes a write to one of the ledger's own keys through Table.Own.
func (t *Table) own(key string, value Value) Value {
	if t.Own == nil || key[0] != '#' {
		return value
	}
	return t.Own(key, value)
}

// Erase deletes one of the ledger's own keys at once. No tree that can still commit may hold it.
func (t *Table) Erase(key string) {
	t.own(key, nil)
	t.store.Delete(key)
	if e := t.keys.Get(key); e != nil {
		e.committed = nil
	}
}
