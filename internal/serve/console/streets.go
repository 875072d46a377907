// This file lets a provider put a street map under the airspace, from its own tile server or from a file.

package console

import (
	"bytes"
	"context"
	"errors"
	"io"
	"net/http"
	"os"
	"regexp"
	"strings"

	"github.com/airpact/airpact/internal/serve/api"
)

// Streets names a server or a file of map tiles. Without a server, the page loads nothing from elsewhere.
type Streets struct {
	// URL has {z}, {x} and {y} in place of a tile's zoom, column and row.
	URL string `json:"url,omitempty"`
	// File is a PMTiles archive of images, which the node serves itself.
	File string `json:"file,omitempty"`
	// Credit is the text that the map's licence asks to be shown.
	Credit string `json:"credit,omitempty"`
}

// shown is what the page is told, which has no path on this machine.
func (s *Streets) shown() *Streets {
	if s == nil {
		return nil
	}
	return &Streets{URL: s.URL, Credit: s.Credit}
}

// tileURL admits only an origin that can stand in a content security policy, and captures it.
var tileURL = regexp.MustCompile(`^(https?://[A-Za-z0-9.-]+(?::[0-9]+)?)/(?:[^{}\s]|\{[zxy]\})*$`)

// policy lets the page run its own files, call its own node and show these tiles, and nothing else.
func (s *Streets) policy() (string, error) {
	images := "'self'"
	switch {
	case s == nil:
	case s.URL != "" && s.File != "":
		return "", errors.New("street_map takes a url or a file, and not both")
	case s.File != "":
		images += " blob:"
	default:
		match := tileURL.FindStringSubmatch(s.URL)
		if match == nil || !strings.Contains(s.URL, "{z}") || !strings.Contains(s.URL, "{x}") || !strings.Contains(s.URL, "{y}") {
			return "", errors.New("street_map.url must be like https://tiles.example.org/{z}/{x}/{y}.png")
		}
		images += " data: " + match[1] // Leaflet abandons a tile by giving it an empty image.
	}
	return "default-src 'none'; script-src 'self'; style-src 'self'; img-src " + images + "; connect-src 'self'; " +
		"base-uri 'none'; form-action 'none'; frame-ancestors 'none'", nil
}

// tileFile is the path of a PMTiles archive. The page finds tiles in it, so the node has only to read parts of it out.
type tileFile string

// maxPartBytes is more than any tile or directory of an archive.
const maxPartBytes = 2 << 20

// read returns fewer bytes at the end of the file.
func (t tileFile) read(offset int64, length int) ([]byte, error) {
	file, err := os.Open(string(t))
	if err != nil {
		return nil, err
	}
	defer file.Close()
	return io.ReadAll(io.NewSectionReader(file, offset, int64(length)))
}

// check refuses a file from which the page could show nothing.
func (t tileFile) check() error {
	const headerBytes, directoryPacking, tilePacking, tileType = 127, 97, 98, 99 // Places in the header of version 3.
	const gzip, png, avif = 2, 2, 5
	header, err := t.read(0, headerBytes)
	switch {
	case err != nil:
		return err
	case len(header) < headerBytes || !bytes.HasPrefix(header, []byte("PMTiles\x03")):
		return errors.New(`it is not a PMTiles archive of version 3; "pmtiles convert" makes one from an MBTiles file`)
	case header[tileType] < png || header[tileType] > avif:
		return errors.New("its tiles must be PNG, JPEG, WebP or AVIF images, and not vectors")
	case header[directoryPacking] > gzip || header[tilePacking] > gzip:
		return errors.New("it must be compressed with gzip, or not at all")
	}
	return nil
}

func (t tileFile) serve(_ context.Context, call *api.Call) error {
	var part struct {
		Offset int64 `json:"offset"`
		Length int   `json:"length"`
	}
	if err := call.Decode(&part); err != nil {
		return err
	}
	if part.Offset < 0 || part.Length < 0 || part.Length > maxPartBytes {
		return api.Fail(http.StatusBadRequest, "invalid", "a part of the street map is at most 2 MiB")
	}
	if err := call.Costly(); err != nil {
		return err
	}
	data, err := t.read(part.Offset, part.Length)
	if err != nil {
		return err
	}
	return call.JSON(http.StatusOK, data)
}
