package impact

import (
	"errors"
	"fmt"
	"slices"
	"strings"

	"harbourline.example/calltree/internal/protocol/schema"
	"harbourline.example/calltree/wire"
)

// eachUse says how many uses have been looked at, and calls back for each method of each. The uses may be nil.
func eachUse(found claims, topic Topic, thing string, uses *wire.Uses, judge func(*wire.Use, string) (Verdict, string)) {
	if uses == nil {
		return
	}
	all := claim{Checked, topic, thing, theCount}
	found.add(all, 0, "")
	if uses.More {
		found.add(claim{Unchecked, topic, thing, "some were left out, since there are too many"}, 0, "")
	}
	for _, use := range uses.Uses {
		found.add(all, int(use.Count), "")
		for _, method := range use.Methods {
			if verdict, text := judge(use, method); text != "" {
				c := claim{verdict, topic, thing, fmt.Sprintf("%s for %.64s %s", theCount, method, text)}
				found.add(c, int(use.Count), fmt.Sprintf("%.200s", use.Example))
			}
		}
	}
}

func (k *check) judgeTimers(found claims, timers *wire.Uses) {
	eachUse(found, Timers, "timer", timers, func(use *wire.Use, method string) (Verdict, string) {
		return k.judgeArguments(use, method, "could not fire")
	})
}

func (k *check) judgeDrafts(found claims, drafts *wire.Uses) {
	eachUse(found, Drafts, "open draft", drafts, func(use *wire.Use, method string) (Verdict, string) {
		signers := probe{ledger: k.charter.Ledger, signers: use.Signers}
		switch {
		case use.ContractVersion != 0 && use.ContractVersion != k.From: // It cannot run now either.
			return "", ""
		case use.ContractVersion != 0 || use.Prepared:
			return Breaks, "would be outdated, and must be prepared and signed again"
		case k.next.Method(method) != nil && signers.allowedBy(k.old.Method(method)) && !signers.allowedBy(k.next.Method(method)):
			return Breaks, "would be rejected: the signers may no longer call it"
		}
		if err := k.old.takes(method, use.Args); err != nil && !errors.Is(err, errOpaque) {
			return "", ""
		}
		return k.judgeArguments(use, method, "would be rejected")
	})
}

func (k *check) judgeDelegates(found claims, delegates *wire.Uses) {
	eachUse(found, Delegates, "grant", delegates, func(_ *wire.Use, method string) (Verdict, string) {
		if k.old.Method(method) == nil || k.next.Method(method) != nil {
			return "", ""
		}
		return Breaks, "would name a method that is gone"
	})
}

// judgeArguments tries a use's example. The others of its kind have fields of the same names and JSON types, so they fare the
// same, unless the new version looks deeper than that.
func (k *check) judgeArguments(use *wire.Use, method, consequence string) (Verdict, string) {
	err, alike := k.next.takes(method, use.Args), use.Count == 1 || !k.looksDeeper(method)
	switch {
	case errors.Is(err, errOpaque):
		return Unchecked, "may not fit: " + err.Error()
	case err == nil && alike:
		return "", ""
	case err == nil:
		return Unchecked, "may not all fit, since only one was tried"
	}
	why := strings.TrimPrefix(strings.TrimPrefix(err.Error(), "the timer's "), "arguments: ")
	if !alike {
		return Breaks, "may not fit, and the one that was tried " + consequence + ": " + why
	}
	return Breaks, consequence + ": " + why
}

func (k *check) looksDeeper(method string) bool {
	old, next := schemaOf(k.old.Method(method)).Args, schemaOf(k.next.Method(method)).Args
	if old == nil || next == nil {
		return next != nil && k.next.source == ""
	}
	return slices.ContainsFunc(schema.Arguments(old, next), func(m schema.Misfit) bool {
		return k.next.source == "" && (m.Problem == schema.Narrowed || len(m.Path) > 1)
	})
}
