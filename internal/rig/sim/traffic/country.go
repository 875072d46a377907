package traffic

// This file shares traffic among metros and providers. The peak's country is one metro, shared evenly.

import (
	"math/rand/v2"
	"time"

	"github.com/airpact/airpact/client"
)

// Country is all the ground that a run's traffic flies over.
type Country struct {
	Metros []*Metro
	shares [][]float64 // of all traffic, by metro and then by provider
	all    Weights     // of the metros
	served []Weights   // of the metros, for each provider
}

// NewPeak returns one metro that is made of the providers' regions. Each provider files the flights that start in its own.
func NewPeak(providers []client.PoolProvider, scale float64, seed uint64, first time.Time) (*Country, error) {
	m, err := NewMetro(providers, scale, seed, first)
	if err != nil {
		return nil, err
	}
	even := make([]float64, len(providers))
	for p := range even {
		even[p] = 1 / float64(len(providers))
	}
	return newCountry([]*Metro{m}, [][]float64{even}), nil
}

func newCountry(metros []*Metro, shares [][]float64) *Country {
	c := &Country{Metros: metros, shares: shares, served: make([]Weights, len(shares[0]))}
	for i, m := range metros {
		c.all = c.all.with(m.Share)
		for p, share := range shares[i] {
			c.served[p] = c.served[p].with(share)
		}
	}
	return c
}

// Share is a provider's part of all traffic.
func (c *Country) Share(provider int) float64 { return c.served[provider].total() }

// ShareIn is the part of all traffic that a provider has in one metro.
func (c *Country) ShareIn(metro, provider int) float64 { return c.shares[metro][provider] }

// AnyMetro picks a metro in proportion to its traffic.
func (c *Country) AnyMetro(rng *rand.Rand) int { return c.all.Pick(rng) }

// MetroOf picks a metro in proportion to a provider's traffic there.
func (c *Country) MetroOf(rng *rand.Rand, provider int) int { return c.served[provider].Pick(rng) }

// Provider picks who serves something in the metro. If its regions are the providers' own, that is home.
func (m *Metro) Provider(rng *rand.Rand, home int) int {
	if m.providers == nil {
		return home
	}
	return m.providers.Pick(rng)
}
