package validator

import (
	"bytes"
	"encoding/hex"
	"slices"

	"harbourline.example/calltree/internal/protocol/certify"
	"harbourline.example/calltree/internal/protocol/rule"
	"harbourline.example/calltree/internal/validator/mesh"
	"harbourline.example/calltree/internal/validator/nodepb"
)

// Before format 6 a header does not name its ledger's cut, so after a cut no certificate can stop a ledger that has been put
// back. Such a ledger takes no call until it switches. So `approve` of the switch asks the approver's own validator whether every
// backup is of its history. That stops nothing, so it rests on the shippers' word, and on no signature.

// noteUnproved finds the shippers whose backups are not known to be so.
func (r *replica) noteUnproved(reports backupReports) {
	w := &r.backups
	if rule.CutsNamed.In(r.driver.View().Format) {
		w.unproved.Store(nil)
		return
	}
	var names []string
	for _, v := range r.seatsAndObservers() {
		report := reports[mesh.Key(v.NodeKey)]
		ships := report.GetReadable() || report == nil && (w.unlisted || slices.Contains(w.shippers, hex.EncodeToString(v.NodeKey)))
		if ships && !r.isProvedBy(mesh.Key(v.NodeKey), report) {
			names = append(names, v.Name)
		}
	}
	w.unproved.Store(&names)
}

// isProvedBy also wants the shipper's latest block in the archive, since that validator may not have been put back with this one.
func (r *replica) isProvedBy(shipper mesh.Key, report *nodepb.BackupReport) bool {
	if shipper == r.self {
		return r.shipping.isProved()
	}
	known := report.GetKnown().GetCertificates()
	if !report.GetProved() || len(known) == 0 {
		return false
	}
	latest := known[len(known)-1].GetHeader()
	header, err := certify.ParseHeader(r.consortium, r.ledgerName, latest)
	if err != nil {
		return false
	}
	ours, _ := r.archivedCertificates(header.Height, 1)
	return len(ours) > 0 && bytes.Equal(ours[0].GetHeader(), latest)
}

func (n *node) unprovedBackups() []string {
	if names := n.backups.unproved.Load(); names != nil {
		return *names
	}
	return nil
}
