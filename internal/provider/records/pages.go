package records

const (
	// PageSize is the most flights, credentials or operators in one page of a listing.
	PageSize = 500
	// PageBytes ends a page early, once its plans, details and flags are this large.
	PageBytes = 4 << 20
)
