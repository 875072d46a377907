package charter

// Book records the latest founding of a provider's book, after every copy of the
// one before was lost. A provider whose first book still lives has none.
type Book struct {
	// Generation rises by one with each founding. Nodes ignore a book of any other.
	Generation uint64 `json:"generation"`
	// Founders are the nodes that the provider had at the time.
	Founders []string `json:"founders"`
}

// BookGeneration counts the times that the provider has founded its book again.
func (p *Provider) BookGeneration() uint64 {
	if p == nil || p.Book == nil {
		return 0
	}
	return p.Book.Generation
}

// Staying lists the names of the provider's nodes that are not leaving, which keep its book.
func (p *Provider) Staying() (names []string) {
	for _, n := range p.Nodes {
		if !n.Leaving {
			names = append(names, n.Name)
		}
	}
	return names
}
