// Package format1 replays the blocks of format 1, to the very headers that were certified for them.
//
// It is the ledger of commit 84d74fa, less what a replay does not need, and it is frozen: its faults and its wording are
// part of history. That commit has the comments and the tests. Nothing here runs once a ledger has switched.
package format1

import (
	"cmp"

	"harbourline.example/calltree/wire"
)

const version = 1

const (
	maxSigners          = 16
	maxArgsBytes        = 64 << 10
	maxRequestBytes     = 80 << 10
	maxQueryItems       = 1000
	maxAnswerBytes      = 4 << 20
	maxSourceBytes      = 256 << 10
	maxDepth            = 16
	maxFanOut           = 64
	maxSegments         = 256
	maxOperations       = 4096
	maxKeyBytes         = 512
	maxValueBytes       = 64 << 10
	maxTreeBytes        = 8 << 20
	maxScanEntries      = 1000
	maxReasonBytes      = 1024
	maxTraceBytes       = 32 << 10
	maxDeliveries       = 256
	maxForgotten        = 20_000
	maxCheckpointBlocks = 2000

	defaultDeadlineMs = 10_000
	maxDeadlineMs     = 10 * 60_000
	lifetimeMs        = 7 * 24 * 3600_000
	leaseGraceMs      = 2000
	fundsWaitMs       = 2000
	woundAfterMs      = 250
	sweepMs           = 50
	leadSlackMs       = 1000
	retryAfterMs      = 500
	stallMs           = 500
	checkpointEveryMs = 4000
)

const (
	memoPrefix   = "#i/"
	expiryPrefix = "#x/"
	decreePrefix = "#d/"
	sourcePrefix = "#s/"
)

func withDefaults(set *wire.Limits) *wire.Limits {
	return &wire.Limits{
		IdRetentionMs:     cmp.Or(set.GetIdRetentionMs(), 3600_000),
		Trees:             cmp.Or(set.GetTrees(), 40_000),
		LocksPerRoot:      cmp.Or(set.GetLocksPerRoot(), 1900),
		HoldsPerRoot:      cmp.Or(set.GetHoldsPerRoot(), 200_000),
		StreamWindowBytes: cmp.Or(set.GetStreamWindowBytes(), 16<<20),
	}
}
