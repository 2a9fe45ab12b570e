package archive

// A validator whose state is older than its archive must write again what the archive lacks after the checkpoint, so it goes on
// at the first gap or damage. The segments above that are ahead. They may be the only copies, and the validator may take a
// snapshot and never execute those blocks again, so they stay on disk. They are served once Append has reached them, or once
// the archive is opened at a height above them.

func (a *Archive) meetsAhead() bool { return len(a.ahead) > 0 && a.ahead[0].first <= a.next }

// join takes in the segments that begin at or below the next height, and moves past the blocks that can be read from there on.
// They may not have been synced yet. A segment that begins at the next height, and has not even that block, is left for begin
// to replace.
func (a *Archive) join() error {
	for ; a.meetsAhead(); a.ahead = a.ahead[1:] {
		s := a.ahead[0]
		read, err := a.walk(s.first)
		if err != nil {
			return err
		}
		if read.end > a.next {
			file, err := a.files.Open(a.path(s.first))
			if err != nil {
				return err
			}
			a.unsynced = append(a.unsynced, file)
		}
		if end := max(read.end, a.next); s.first < end {
			a.push(s, end)
		}
	}
	return nil
}

// surveyAhead marks the gap after each segment ahead that stops short of the next, and finds the last block.
func (a *Archive) surveyAhead() error {
	var marked []segment
	for i, s := range a.ahead {
		read, err := a.walk(s.first)
		if err != nil {
			return err
		}
		marked = append(marked, s)
		if read.end > s.first {
			a.aheadTo = max(a.aheadTo, read.end-1)
		}
		if gap := max(read.end, s.first+1); s.bytes > 0 && i+1 < len(a.ahead) && gap < a.ahead[i+1].first {
			if err := a.write(gap, nil); err != nil {
				return err
			}
			marked = append(marked, segment{first: gap})
		}
	}
	a.ahead = marked
	return nil
}

// markShortfall marks the gap that is left below the segments ahead, in case the archive is next opened above them.
func (a *Archive) markShortfall() error {
	if len(a.ahead) == 0 || a.meetsAhead() || a.last().bytes == 0 {
		return nil
	}
	return a.write(a.next, nil)
}

// Highest returns the height of the last block that the archive knows to have been certified. That may be above its Span.
func (a *Archive) Highest() uint64 {
	_, next := a.Span()
	return max(next-1, a.aheadTo)
}
