package e2e

import (
	"bytes"
	packing "encoding/binary"
	"image"
	"image/color"
	"image/png"
	"net/http"
	"os"
	"path/filepath"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/airpact/airpact/client"
	"github.com/airpact/airpact/internal/admin/pool"
	"github.com/airpact/airpact/internal/base/effort"
	"github.com/airpact/airpact/internal/node"
	"github.com/airpact/airpact/internal/serve/console"
)

// tileArchive is a PMTiles file in which every tile, up to zoom 12, is the same crossroads.
func tileArchive(t *testing.T) []byte {
	tile := image.NewGray(image.Rect(0, 0, 256, 256))
	for i := range 256 {
		tile.SetGray(i, 128, color.Gray{Y: 255})
		tile.SetGray(128, i, color.Gray{Y: 255})
	}
	var data bytes.Buffer
	require.NoError(t, png.Encode(&data, tile))
	var directory []byte
	for _, n := range []int{1, 0, 1 << 26, data.Len(), 1} { // One entry: its first tile, run, length and offset plus one.
		directory = packing.AppendUvarint(directory, uint64(n))
	}
	header, tilesAt := []byte("PMTiles\x03"), 127+len(directory)
	for _, n := range []int{127, len(directory), tilesAt, 0, tilesAt, 0, tilesAt, data.Len(), 0, 1, 1} {
		header = packing.LittleEndian.AppendUint64(header, uint64(n))
	}
	return slices.Concat(header, []byte{1, 1, 1, 2, 0, 12}, make([]byte, 25), directory, data.Bytes())
}

func TestConsoleShowsThePastOverStreetsFromAFile(t *testing.T) {
	effort.NeedsFull(t)
	t.Parallel()
	b, all := newBrowser(t), pool.Larkmoor()
	p := newPool(t, pool.Options{Nodes: 1, Regions: []pool.Region{all[0], all[1], all[3]}})
	clocks, home := newTimeMachine(t, p), p.Nodes[0]
	config, err := node.ReadConfig(home.Dir)
	require.NoError(t, err)
	config.StreetMap = &console.Streets{File: "streets.pmtiles", Credit: "Crossroads"}
	require.NoError(t, config.Write(home.Dir))
	require.NoError(t, os.WriteFile(filepath.Join(home.Dir, "streets.pmtiles"), tileArchive(t), 0o600))
	require.NoError(t, p.Start(patient(t)))
	providers := p.Describe().Providers
	own, rival := operator(t, providers[0]), operator(t, providers[1])
	for layer, c := range []*client.Client{own, rival} {
		request := stack(layer+5, "private")
		request.Volumes[0].Start, request.Volumes[0].End = time.Now(), time.Now().Add(time.Hour)
		require.NoError(t, errOf(c.File(patient(t), []string{"parcel", "secret"}[layer], request)))
	}
	require.NoError(t, errOf(own.Activate(patient(t), "parcel")))
	during, area := time.Now().UTC().Add(time.Minute), client.Area{Circle: stack(0, "").Volumes[0].Circle}
	clocks.skip(3*time.Minute, during, area, providers...)
	require.NoError(t, errOf(own.End(patient(t), "parcel")))
	require.NoError(t, errOf(rival.Cancel(patient(t), "secret")))

	b.open(home.URL, home.Credentials().Operator)
	b.sees("#in-view", "0 volumes")
	b.sees("body:has(img.leaflet-tile-loaded[src^=blob]) #credit", "Crossroads")
	require.Equal(t, 256.0, b.run(`const tile = $("img.leaflet-tile-loaded"); await tile.decode(); return tile.naturalWidth`))
	tooMuch := client.Request{Method: http.MethodPost, Path: "/console/streets", Body: map[string]int{"offset": 0, "length": 1 << 30}}
	require.Equal(t, http.StatusBadRequest, client.StatusOf(own.Do(patient(t), tooMuch, nil)))

	b.set("from", during.Format(inputLayout))
	require.Contains(t, b.sees("#in-view", "signed by a majority"), "2 volumes")
	b.clickAt("#map", 0, 0)
	require.NotContains(t, b.sees("#selected", "Your flight parcel"), "secret")
	b.screenshot("past")
	b.set("ceiling", "600")
	require.Contains(t, b.sees("#selected", "As it was at"), "activated")
	b.sees("#selected", "532 to 578 m above sea level")
	b.click("#selected .card > button")
	require.Regexp(t, "(?s)Filed.*Activated.*Ended", b.sees("#selected .timeline", "Ended"))
	b.screenshot("timeline")

	b.resize(390, 720)
	b.set("from", during.Add(-time.Hour).Format(inputLayout))
	require.NotContains(t, b.sees("#in-view", "no record of that time"), "0 volumes")
	b.screenshot("phone-no-record")

	// The rivals can save no more pages, so they sign none.
	for _, n := range p.Nodes[1:] {
		dir := filepath.Join(n.Dir, node.HistoryDir)
		require.NoError(t, os.Rename(dir, dir+".old"))
		require.NoError(t, os.WriteFile(dir, nil, 0o600))
	}
	clocks.awaitReadings(providers[0])
	clocks.skip(6*time.Minute, during, area)
	b.set("from", during.Add(4*time.Minute).Format(inputLayout))
	b.sees("#in-view", "has not signed it")

	// With no majority, pool time stands still, and history has no later minute.
	p.Nodes[1].Kill()
	p.Nodes[2].Kill()
	clocks.skip(10*time.Minute, during, area)
	b.set("from", during.Add(8*time.Minute).Format(inputLayout))
	b.sees("#in-view", "not in history yet")
}
