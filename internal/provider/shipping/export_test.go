package shipping

import "time"

// ShipWholeEvery lets a test see days' worth of pruning in minutes.
func (s *Shipper) ShipWholeEvery(d time.Duration) { s.wholeEvery = d }
