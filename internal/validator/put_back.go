package validator

import (
	"bytes"
	"context"
	"maps"
	"slices"
	"sync"
	"time"

	"google.golang.org/protobuf/proto"

	"harbourline.example/calltree/internal/ledger"
	"harbourline.example/calltree/internal/protocol/certify"
	"harbourline.example/calltree/internal/protocol/limits"
	"harbourline.example/calltree/internal/protocol/rule"
	"harbourline.example/calltree/internal/validator/mesh"
	"harbourline.example/calltree/internal/validator/nodepb"
	"harbourline.example/calltree/wire"
)

// Machines that are put back with their marks look like machines that have been restarted. Only a witness outside them can tell:
// a client (put_back_shown.go), another ledger (package blockpath), or a shipped backup. So at each start a shipper reads the
// last certificate there, and reports it to every seat. Each holds it against its own blocks until it has passed that height,
// and stops instead of signing one that cannot be of the same history. The shipper guards the backup itself (package shipment).
//
// A ledger that starts waits for those reports (backupWait). Nothing is believed but a quorum's signature, or a majority's on a
// cut, so neither the storage nor a liar can stop a ledger that has lost nothing.

const shippedCheckEvery = 200 * time.Millisecond

type backupReports map[mesh.Key]*nodepb.BackupReport

// shippedBlocks has the latest report of each validator, this one included.
type shippedBlocks struct {
	mu      sync.Mutex
	reports backupReports
}

func (s *shippedBlocks) add(from mesh.Key, report *nodepb.BackupReport) {
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.reports == nil {
		s.reports = backupReports{}
	}
	s.reports[from] = report
}

func (s *shippedBlocks) all() backupReports {
	s.mu.Lock()
	defer s.mu.Unlock()
	return maps.Clone(s.reports)
}

// isFinal reports whether a validator will have no more to say of its backup until it is restarted.
func isFinal(report *nodepb.BackupReport) bool {
	return report != nil && (!report.Readable || report.Answered)
}

// foundInBackup implements the shipper's Found.
func (r *replica) foundInBackup(last *wire.Certificate) {
	r.shipped.add(r.self, &nodepb.BackupReport{Readable: r.Backup != nil, Answered: true, Last: last})
}

func (r *replica) hearOfBackup(from mesh.Key, report *nodepb.BackupReport) {
	r.shipped.add(from, report)
	if report.Asks {
		r.reportBackup(from, false)
	}
}

func (r *replica) reportBackup(to mesh.Key, asks bool) {
	own := r.shipped.all()[r.self]
	report := &nodepb.BackupReport{Readable: r.Backup != nil, Answered: own.GetAnswered(), Running: r.driver.HasKeptUp(), Asks: asks}
	if own.GetLast().SizeVT() <= 2*limits.HeaderBytes { // Otherwise the storage has made it up.
		report.Last = own.GetLast()
	}
	message, _ := proto.Marshal(&nodepb.Past{Backup: report}) // It has no strings, which alone can make this fail.
	r.channel(mesh.Archive).Send(to, message)
}

func (r *replica) watchShipped(ctx context.Context) error {
	if r.Backup == nil {
		r.foundInBackup(nil)
	}
	// A report is checked a round after it was taken. The validator's own may stop it, and must have been sent by then.
	var reports backupReports
	cuts := map[mesh.Key]bool{}
	for passed := (backupReports{}); ctx.Err() == nil; {
		r.noteShippedCuts(reports, passed, cuts)
		r.checkReports(reports, passed, cuts)
		pause := shippedCheckEvery
		if ctx.Err() == nil && r.awaitBackups(reports) {
			pause /= 4
		}
		reports = r.shipped.all()
		r.exchangeReports(reports, reports[r.self].GetLast() != nil && passed[r.self] == nil)
		select {
		case <-ctx.Done():
		case <-time.After(pause):
		}
	}
	return nil
}

// noteShippedCuts notes whose backups have a cut that has ended the present epoch. While there is one, the engine
// hears nothing. The validator runs on, since it may be the only one that was put back, and its peers then show it the cut.
func (r *replica) noteShippedCuts(reports, passed backupReports, cuts map[mesh.Key]bool) {
	for from, report := range reports {
		if report.Last != nil && passed[from] != report && r.endsEpoch(report.Last) {
			cuts[from] = true
		} else if isFinal(report) {
			delete(cuts, from)
		}
	}
	if ended := len(cuts) > 0; !r.backups.ended.Swap(ended) && ended {
		r.Log.Error(endedByShownCut)
	}
}

func (r *replica) claimsToEndEpoch(cut *wire.Certificate) bool {
	view := r.driver.View()
	header, err := certify.ParseHeader(r.consortium, r.ledgerName, cut.GetHeader())
	return err == nil && header.Cut != nil && header.Epoch == view.Validators.GetEpoch() && followsCutOf(view, header)
}

// followsCutOf allows for a cut whose state is from before the ledger's own latest cut. It names that one among its earlier ones.
func followsCutOf(view *ledger.View, header *wire.Header) bool {
	isOwn := func(earlier []byte) bool { return bytes.Equal(earlier, view.CutDigest) }
	return view.SharesCut(header) || slices.ContainsFunc(header.Cut.GetEarlier(), isOwn)
}

// otherEnd returns the header of a genuine handover or cut that has ended an epoch since the ledger's last cut, if the ledger has
// ended that epoch by another. It has then been put back, and has changed a seat since.
func (r *replica) otherEnd(end *wire.Certificate) *wire.Header {
	view := r.driver.View()
	header, err := certify.ParseHeader(r.consortium, r.ledgerName, end.GetHeader())
	if err != nil || !view.EndedOtherwise(header, end.Header) || !followsCutOf(view, header) {
		return nil
	}
	signers := view.PastCertifiers(header.Epoch, end.Signers)
	if signers == nil {
		return nil
	}
	if _, err := certify.FollowCuts(r.verifier, r.consortium, signers, []*wire.Certificate{end}); err != nil {
		return nil
	}
	return header
}

func (r *replica) endsEpoch(cut *wire.Certificate) bool {
	if !r.claimsToEndEpoch(cut) {
		return false
	}
	_, err := certify.FollowCuts(r.verifier, r.consortium, r.driver.View().Validators, []*wire.Certificate{cut})
	return err == nil
}

// checkReports adds to the passed ones those that no later block can contradict.
func (r *replica) checkReports(reports, passed backupReports, cuts map[mesh.Key]bool) {
	for from, report := range reports {
		if report.Last != nil && passed[from] != report && !cuts[from] && r.checkShipped(report.Last) {
			passed[from] = report
		}
	}
}

// exchangeReports asks for those that are wanted, and sends its own with each question. With news it sends that to all.
func (r *replica) exchangeReports(reports backupReports, news bool) {
	for _, v := range r.seatsAndObservers() {
		peer := mesh.Key(v.NodeKey)
		switch format, asks := r.speaks(v.NodeKey), r.backups.holds() || !isFinal(reports[peer]); {
		case peer == r.self || format == 0:
		case !rule.CutsNamed.In(format): // An earlier release reports nothing, and waits for nobody.
			r.shipped.add(peer, &nodepb.BackupReport{Running: true})
		case asks || news:
			r.reportBackup(peer, asks)
		}
	}
}

func (r *replica) seatsAndObservers() []*wire.Validator {
	view := r.driver.View()
	return slices.Concat(view.Validators.GetValidators(), view.Observers)
}

func (r *replica) checkShipped(last *wire.Certificate) (done bool) {
	height := r.driver.View().Height
	found, _ := r.compare(last)
	if end := r.otherEnd(last); end != nil {
		found = finding{end, true}
	}
	r.heed("a shipped backup", found)
	return height >= found.GetHeight()
}
