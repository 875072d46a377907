package tracks

import (
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
	"github.com/stretchr/testify/require"

	"github.com/airpact/airpact/internal/rules/index"
)

func someEntry(i int) entry {
	return entry{index.ID{byte(i)}, point{ms: someMS + int64(i), lng: -97e6, lat: 38e6, alt: 4000, source: 7, onGround: i%2 == 0, unverified: i%3 == 0}}
}

func TestAParcelIsReadUpToATornBlock(t *testing.T) {
	disk := vfs.NewMem()
	s := openSpool(disk, "reports")
	var want []entry
	for i := range 6 {
		want = append(want, someEntry(i))
		s.add("a.b", want[i])
		s.write()
	}
	_, err := s.open["a.b"].file.Write([]byte{0, 0, 0, byte(entryBytes), 1, 2, 3, 4, 5})
	require.NoError(t, err)
	s.closeFiles()

	s = openSpool(disk, "reports")
	require.Equal(t, span{someMS, someMS + 6}, s.debts()["a.b"].owed)
	p := s.next("a.b", offerDelay)
	got, err := s.read(p)
	require.NoError(t, err)
	require.Equal(t, want, got)
	s.remove(p, false)
	require.Empty(t, openSpool(disk, "reports").debts())
}

func TestAFullDiskLeavesABoundedPartInMemory(t *testing.T) {
	s := openSpool(errorfs.Wrap(vfs.NewMem(), errorfs.ErrInjected.If(errorfs.Writes)), "reports")
	room := maxUnwrittenBytes/entryBytes + 1
	for i := range room + 10 {
		if s.add("a", someEntry(i)); i%10_000 == 0 {
			s.write()
		}
	}
	require.Equal(t, span{someMS + int64(room), someMS + int64(room) + 10}, s.debts()["a"].dropped)
	got, err := s.read(s.parcels[0])
	require.NoError(t, err)
	require.Equal(t, someEntry(1), got[1])
}

func TestTheProviderThatIsOwedMostLosesItsOldestParcel(t *testing.T) {
	s := openSpool(nil, "")
	s.add("near", someEntry(0))
	for i := range maxParcels {
		s.add("away", someEntry(i))
		delete(s.open, "away")
	}
	s.write()
	require.Len(t, s.parcels, maxParcels)
	require.Equal(t, map[string]debt{"near": {noSpan, noSpan}, "away": {noSpan, span{someMS, someMS + 1}}}, s.debts())
}
