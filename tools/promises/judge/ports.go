package judge

import "harbourline.example/calltree/tools/promises/record"

// checkPort checks that the outside system has confirmed one hold for each commit, after the decision and before the client
// was told that it was booked, and that it has let go of all the others.
func (j *judge) checkPort() {
	confirmed := map[string][]*record.OutsideHold{}
	for id, hold := range j.Outside {
		if hold.Contradicted || hold.Ended.IsZero() {
			j.fail(record.Matched, "the hold %s was not given just one ending: %+v", id, *hold)
		}
		if hold.Confirmed {
			confirmed[hold.Label] = append(confirmed[hold.Label], hold)
		}
	}
	committed := j.commitsByName()
	for _, payment := range j.Payments {
		c, holds := committed[payment.Call], confirmed[payment.Label]
		switch {
		case c == nil:
			continue
		case len(holds) != 1:
			j.fail(record.Matched, "%s has committed, and was paid %d times outside", payment.Call, len(holds))
		case c.undecidedAt(holds[0].Ended):
			j.fail(record.Matched, "%s was paid outside before it was decided", payment.Call)
		case !payment.Booked.IsZero() && payment.Booked.Before(holds[0].Ended):
			j.fail(record.Matched, "%s was called booked %v before it was", payment.Call, holds[0].Ended.Sub(payment.Booked))
		}
		delete(confirmed, payment.Label)
	}
	for label := range confirmed {
		j.fail(record.Matched, "%s was paid outside, and its deal has not committed", label)
	}
}
