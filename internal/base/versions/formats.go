package versions

// These formats are the same in every pool version. Never raise one here, since the release
// before must be able to read it. Move it into Formats, and give its writer the version in force.
const (
	Segment         = 4
	SnapshotFile    = 2
	Mark            = 1
	BookSnapshot    = 1
	Backup          = 1
	Shipment        = 1
	Subscription    = 2
	StandardRecords = 1
	HistoryPage     = 1
	Charter         = 1
)
