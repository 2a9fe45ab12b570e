package sim

import (
	"path/filepath"
	"slices"
	"strconv"
	"testing"

	"harbourline.example/calltree/internal/testing/fleet"
	"harbourline.example/calltree/internal/testing/overlay"
)

const blockPath, engine, driver = "validator/blockpath", "order/simplex", "validator/driver"

func breaking(rule fleet.Rule, name, file, text, wrong string) mutant {
	return mutant{name, Promise(rule), file, text, wrong}
}

// The default seeds must catch these.
var commonPathMutants = []mutant{
	breaking(fleet.Ordered, "nobody complains of censorship", "judge.go", "j.complain(censoring)", ""),
	breaking(fleet.InStep, "nobody asks for a missing certificate", "certify.go", "c.ask(oldest)", ""),
}

// The default seeds with a sharp burst must catch these.
var burstMutants = []mutant{
	breaking(fleet.Tenure, "a block takes a whole burst, whatever the links carry", "../pool/pool.go",
		"LeastRoom = 32 << 10", "LeastRoom = 2 << 20"),
}

// rareWholeSeeds is enough for the rest. `make mutants` has that many.
const rareWholeSeeds = 5000

var rarePathMutants = []mutant{
	breaking(fleet.Certified, "a certificate is not checked", "certify.go",
		"verdicts[i] && bytes.Equal(theirs", "bytes.Equal(theirs"),
	breaking(fleet.Certified, "any block's certificate will do", "certify.go",
		"verdicts[i] && bytes.Equal(theirs, r.header)", "verdicts[i] && (true || bytes.Equal(theirs, r.header))"),
	breaking(fleet.Running, "a forged certificate shows divergence", "certify.go", "verdicts[i] && err == nil", "err == nil"),
	breaking(fleet.Running, "two seats show divergence", "round.go", "len(seats) >= r.set.Quorum()", "len(seats) >= r.set.Faulty()"),
	breaking(fleet.InStep, "a question gets no shares", "answer.go", "if notice.GetWanted() > 0 {", "if false {"),

	breaking(fleet.Genuine, "readings are not checked", "propose.go", "return h.verified })", "return true })"),
	breaking(fleet.TrueTime, "old readings are proposed", "clock.go", "freshFor = 36 * time.Millisecond", "freshFor = time.Hour"),
	breaking(fleet.TrueTime, "there is no heartbeat", "clock.go", "heartbeatEvery = 2 * time.Second", "heartbeatEvery = time.Hour"),
	breaking(fleet.TrueTime, "any block contents a validator", "clock.go", "content := recent(", "content := true || recent("),
	breaking(fleet.TrueTime, "a reading may name any height", "clock.go",
		"h.GetHeight() <= highest", "h.GetHeight()/1e6 <= highest"),
	breaking(fleet.TrueTime, "a leader does not know the heights of the ledger's last readings", "clock.go",
		"max(c.view.ReadAt[seat], c.proposed[seat])", "c.proposed[seat]"),
	breaking(fleet.TrueTime, "nothing notices that the engine has caught up", "machine.go", "if !m.caughtUp {", "if false {"),
	breaking(fleet.Seated, "a rotation is not owed a block", "judge.go", ", &j.rotation.wait}", "}"),

	breaking(fleet.Genuine, "forwarded requests are not checked", "requests.go",
		"offered, forged = identity.Sift(", "_, _ = identity.Sift("),
	breaking(fleet.Once, "a block is compared with the oldest proposal only", "propose.go",
		"	lost := b.Result.Skipped\n",
		`	lost := b.Result.Skipped
		if len(p.proposals) > 0 && len(b.Payload) > 0 && !bytes.Equal(p.proposals[0].payload, b.Payload) {
			lost = true
		}
		`),
	breaking(fleet.Ordered, "a late request is shown to nobody", "requests.go", "t.forward(late, t.otherSeats())", ""),
	breaking(fleet.Ordered, "requests wait for the slow path", "machine.go", "m.intake.passRequests()", ""),

	breaking(fleet.Genuine, "a delivery's certificate is not checked", "check.go", "if !holds {", "if false && !holds {"),
	breaking(fleet.Genuine, "a forgery is blamed on every carrier", "check.go",
		"slices.Contains(s.forgers, a.from.Key)", "len(s.forgers) > 0"),
	breaking(fleet.Genuine, "a handover is not checked", "check.go",
		"certify.FollowIn(s.view.Format, c.Verifier, c.Consortium, found.validators, []*wire.Certificate{handover})",
		"header.GetNext(), error(nil)"),
	breaking(fleet.Carried, "an overdue batch is not offered", "machine.go", "m.carrier.watchStream(p)", "_ = p"),
	breaking(fleet.Carried, "one seat's word shows that a batch has arrived", "outbox.go",
		"count >= o.destination.Witnesses()", "count >= 1"),
	breaking(fleet.Carried, "a batch is not owed a block", "judge.go",
		"waits = append(waits, j.carrier.awaitStream(&p.in))", "_ = p"),
	breaking(fleet.Carried, "batches wait for the slow path", "send.go", "!c.carries(p) ||", "true ||"),
	breaking(fleet.Carried, "an idle peer is not told of a handover", "outbox.go", "&& p.epoch >= other.epoch", ""),

	breaking(fleet.Running, "a rollback is believed unchecked", "rollback.go",
		"if err != nil {\n\t\t\tif from.Key", "if false {\n\t\t\tif from.Key"),

	breaking(fleet.Tenure, "anyone may resign for the leader", "judge.go",
		"notice.GetResigns() && j.isLeader(from.Key)", "notice.GetResigns()"),
	breaking(fleet.Tenure, "an unchecked certificate shows that a validator lags", "certify.go",
		"len(r.words) >= c.view.Validators.Quorum() {",
		"(len(r.words) >= c.view.Validators.Quorum() || share.GetCertificate() != nil) {"),
	breaking(fleet.Tenure, "distance and slowness excuse no lull", "core.go", "leastPatience/4 + 2*(", "leastPatience/4 + 0*("),
	breaking(fleet.Tenure, "empty blocks give a leader no reason to move the time", "propose.go",
		"!p.clock.wait.Since.IsZero() ||", ""),
	breaking(fleet.Ousted, "a forger stays", "judge.go", "j.complain(forging)", ""),
	breaking(fleet.Tenure, "a leader proposes all the old calls that it is sent", "machine.go", "m.sifter.sift()", ""),
	breaking(fleet.Ousted, "a leader may fill blocks with old inputs", "judge.go", "j.complain(replaying)", ""),
	breaking(fleet.Ousted, "a dawdler stays", "judge.go", "j.charge(slow, dawdling)", ""),
	breaking(fleet.Ousted, "a leader may withhold certificates", "judge.go", "j.charge(j.patience(), withholding)", ""),
}

var rareEngineMutants = []mutant{
	breaking(fleet.Tenure, "removals do not double the first seat's wait", "replica/succession.go",
		"steadyFor<<s.removals", "2*steadyFor"),
	breaking(fleet.Thrifty, "a fetch reads a block that it does not send", "replica/fetch.go",
		" && r.log.Height(hash) >= f.From; {\n\t\tblock := r.log.Block(hash)\n\t\tif block == nil {",
		"; {\n\t\tblock := r.log.Block(hash)\n\t\tif block == nil || block.Height < f.From {"),
}

var rareDriverMutants = []mutant{
	breaking(fleet.OneHeader, "an abandoned block's result is taken for that of the final one", "anticipate.go",
		"return nil, ErrAbandoned", "return e, nil"),
	breaking(fleet.OneHeader, "a certificate that vouches for a block is not checked", "decode.go",
		"Certificates(voucher.Claims)[0]", "Certificates(voucher.Claims)[0] || true"),
	breaking(fleet.OneHeader, "checks that were put off are never made", "decode.go", "&& begun.late {", "&& false {"),
	breaking(fleet.Seated, "a handover is sealed behind the next block", "seal.go",
		" || done.Header.GetNext() != nil", ""),
}

// Among whole validators another rule makes up for each of these, or it costs only time. Each breaks a scripted test.
var scriptedPathMutants = []mutant{
	{"a slow leader does not resign", "TestASlowLeaderResigns", "judge.go", "j.resign()", ""},
	{"one seat's word shows that a certificate is gone", "TestThreeMustSay", "certify.go", "gone() > oldest.set.Faulty()",
		"gone() > 0"},
	{"every question is answered", "TestLiarGetsFewAnswers", "answer.go", "2 * budget.Lookup", "0 * budget.Lookup"},
	{"a handover is shared too early", "TestLiarsWhoKeep", "certify.go", "r.height > c.height+1 {", "false {"},
	{"a handover's certificate is not taken from the log", "TestLiarsWhoKeep", "certify.go", "len(handovers) > 0 {", "false {"},
	{"an abandoned share is a seat's last word", "TestAHeightIsCertifiedAfter", "round.go", "|| w.anticipated &&", "|| false &&"},
	{"an anticipated share is a dissent", "TestAnticipatedSharesDoNot", "replay.go", "camps(finalOnly)", "camps(anticipatedToo)"},
	{"a share overtakes the record of its anticipation", "TestAFinalBlockWaits", "anticipate.go", "if a.recorded {", "if true {"},
	{"a rollback goes unnoticed", "TestALedgerThatWasRolledBack", "rollback.go", "ContainsFunc(t, ", "ContainsFunc(t[:0], "},
	{"followers do not stand in for a leader", "TestALeaderThatCarriesNothing", "send.go", "< standInFor", "< 0"},
}

const fiveUp = "TestAnyFiveValidatorsMakeProgress"

// Each of these was a real bug, and breaks a test of package fleet. Their files are named from the folder internal.
var fleetMutants = []mutant{
	{"only a later snapshot will do", fiveUp, driver + "/driver.go", "d.progress.height.Load() + 1", "d.View().Height"},
	{"timeouts ignore a slow seat that is needed", fiveUp, engine + "/replica/lag.go", "len(lags) < r.set.Quorum()-1", "true"},
	{
		"a handover outlives the certificates before it", "TestASealedHandover", driver + "/execute.go",
		"d.host.SyncPublished()()", "nil",
	},
	{
		"a rotation's checkpoints wait to be written", "TestRotationsInARow", driver + "/publish.go",
		"block.heavy || block.rotating", "block.heavy",
	},
	{
		"a stamp excuses padding for as long as it waits", "TestLiarsCannotPadBlocks", blockPath + "/repeats.go",
		"after.WaitsUntilMs != earlier.WaitsUntilMs && ", "",
	},
	{
		"a stamp excuses any old batch", "TestLiarsCannotPadBlocks", blockPath + "/repeats.go",
		"heldUp && at.sequence > earlier.Received", "(heldUp || after.WaitsUntilMs != 0) && at.sequence <= earlier.Received",
	},
	{
		"late certificates excuse censorship for ever", "TestLiarsCannotLeaveACallOut", blockPath + "/judge.go",
		"j.view.Height < oldest.Height+inexcusableBlocks", "true",
	},
}

func TestBugsThatStopALedgerOrKeepALiarAreCaught(t *testing.T) {
	if *wholeCount < rareWholeSeeds {
		t.Skip("make mutants runs these")
	}
	plant(t, fleetMutants, "", func(test string) []string { return []string{"-run", test, "../fleet"} })
}

func TestBugsInTheBlockPathAreCaught(t *testing.T) {
	search := func(breaks string) []string {
		return []string{"-run", "^TestWholeValidators$", "-until", breaks, "-whole", strconv.FormatUint(*wholeCount, 10)}
	}
	plant(t, commonPathMutants, blockPath, search)
	plant(t, burstMutants, blockPath, func(breaks string) []string {
		return []string{"-run", "^TestWholeValidatorsUnderASharpBurst$", "-until", breaks}
	})
	if *wholeCount >= rareWholeSeeds {
		plant(t, rarePathMutants, blockPath, search)
		plant(t, rareEngineMutants, engine, search)
		plant(t, rareDriverMutants, driver, search)
		// Without -v, only a test that fails is named.
		plant(t, scriptedPathMutants, blockPath, func(test string) []string { return []string{"-run", test, "../../" + blockPath} })
	}
}

// The rare mutants are seldom run, so this notices when the code has moved away from one.
func TestEveryMutantOfAValidatorStillFits(t *testing.T) {
	for folder, mutants := range map[string][]mutant{
		blockPath: slices.Concat(rarePathMutants, scriptedPathMutants), engine: rareEngineMutants, driver: rareDriverMutants,
		"": fleetMutants,
	} {
		for _, mutant := range mutants {
			t.Run(mutant.name, func(t *testing.T) {
				overlay.Edit{File: filepath.Join("..", "..", folder, mutant.file), Text: mutant.text}.Apply(t)
			})
		}
	}
}
