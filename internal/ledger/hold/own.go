package hold

// own passes a write to one of the ledger's own keys through Table.Own.
func (t *Table) own(key string, value Value) Value {
	if t.Own == nil || key[0] != '#' {
		return value
	}
	return t.Own(key, value)
}

// Replace changes or deletes one of the ledger's own keys at once. No tree that can still commit may hold it.
func (t *Table) Replace(key string, value Value) {
	value = t.own(key, value)
	if value == nil {
		t.store.Delete(key)
	} else {
		t.store.Set(key, value)
	}
	if e := t.keys.Get(key); e != nil {
		e.committed = value
	}
}
