package limits

// One survey of what depends on a contract.
const (
	SurveyRecords     = 2000
	SurveyRecordBytes = 1 << 10 // a larger record counts as several
	SurveyTimers      = 200_000 // of any more, only a sample is looked at
	SurveyDrafts      = 50_000  // of all contracts; a larger draft counts as several, as a record does
	SurveyUses        = 1000    // kinds of timer, of draft, or of delegate
	SurveyUseBytes    = 1 << 20
)
