package access

import "github.com/airpact/airpact/internal/provider/book"

// Cuts implements backup.Provider.
func (Restorer) Cuts() book.Range { return book.Prefix(cutPrefix) }
