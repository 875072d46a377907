// This file tells a file's format by its content, since a name may not come with it.

package mission

import (
	"archive/zip"
	"errors"
	"fmt"
	"io"
	"math"
	"path"
	"strconv"
	"strings"

	"golang.org/x/text/encoding/unicode"
	"golang.org/x/text/transform"
)

var errTooLarge = fmt.Errorf("is over %d MiB", MaxBytes>>20)

// Read reads a file as it was saved. If it has several lines, pick names one.
func Read(content, pick string) (*Mission, error) {
	if len(content) > MaxBytes {
		return nil, errTooLarge
	}
	if !strings.HasPrefix(content, "PK") {
		return readUnzipped(content, pick)
	}
	flown, template, err := unzip(content)
	if err != nil {
		return nil, err
	}
	m, err := readUnzipped(flown, pick)
	if err != nil || template == "" {
		return m, err
	}
	return m, checkTemplate(template, flown)
}

func asText(content string) (string, error) {
	text, _, err := transform.String(unicode.BOMOverride(unicode.UTF8.NewDecoder()), content)
	if err != nil || strings.Contains(text, "\x00") {
		return "", errors.New("is not text in UTF-8, or in UTF-16 with a byte-order mark; save it as UTF-8")
	}
	return strings.NewReplacer("\r\n", "\n", "\r", "\n").Replace(text), nil
}

func readUnzipped(content, pick string) (*Mission, error) {
	text, err := asText(content)
	if err != nil {
		return nil, err
	}
	switch start := strings.TrimSpace(text); {
	case start == "":
		return nil, errors.New("is empty")
	case strings.HasPrefix(start, "<"):
		return readXML(text, pick)
	case strings.HasPrefix(start, "{"):
		return readJSON(text, pick)
	case pick != "":
		return nil, errNoChoice
	case strings.Contains(text, "QGC"):
		return readWaypoints(text)
	default:
		return readLitchi(text)
	}
}

var errUnknownFormat = errors.New(`is not a QGroundControl .plan, a Mission Planner .waypoints (first line "QGC WPL 110"), ` +
	`KML, KMZ, GPX, GeoJSON, DJI WPML or a Litchi CSV (with the columns latitude and longitude)`)

// unzip returns what is flown in an archive: DJI's waylines, or else its one KML file, or else its one file.
// With DJI's waylines it also returns their template, if there is one.
func unzip(content string) (flown, template string, _ error) {
	archive, err := zip.NewReader(strings.NewReader(content), int64(len(content)))
	if err != nil {
		return "", "", errors.New("is a damaged zip archive; over HTTP, send a KMZ as file_base64 and not as text")
	}
	for _, ending := range []string{".wpml", ".kml", ""} {
		var found []*zip.File
		for _, file := range archive.File {
			hidden := strings.HasPrefix(path.Base(file.Name), ".") // macOS adds such twins
			if strings.HasSuffix(strings.ToLower(file.Name), ending) && !hidden && !file.FileInfo().IsDir() {
				found = append(found, file)
			}
		}
		if len(found) > 1 {
			return "", "", fmt.Errorf("is an archive with both %.80q and %.80q; unzip it and use the one to fly", found[0].Name, found[1].Name)
		} else if len(found) == 1 {
			if flown, err = inflate(found[0]); err == nil && ending == ".wpml" {
				template, err = templateIn(archive)
			}
			return flown, template, err
		}
	}
	return "", "", errors.New("is an empty archive")
}

func templateIn(archive *zip.Reader) (string, error) {
	for _, file := range archive.File {
		if strings.EqualFold(path.Base(strings.ReplaceAll(file.Name, `\`, "/")), "template.kml") {
			return inflate(file)
		}
	}
	return "", nil
}

func inflate(file *zip.File) (string, error) {
	// The zip package refuses to read more than the archive declares.
	if file.UncompressedSize64 > MaxBytes {
		return "", fmt.Errorf("%w once it is unzipped", errTooLarge)
	}
	var text strings.Builder
	in, err := file.Open()
	if err == nil {
		defer in.Close()
		_, err = io.Copy(&text, in)
	}
	if err != nil {
		return "", fmt.Errorf("is a damaged zip archive: %w", err)
	}
	return text.String(), nil
}

// number reads a finite number.
func number(text string) (float64, bool) {
	v, err := strconv.ParseFloat(strings.TrimSpace(text), 64)
	return v, err == nil && !math.IsNaN(v) && !math.IsInf(v, 0)
}

// decimalMark is the point or the comma that a table's numbers have shown so far.
type decimalMark string

// plain rewrites a number with a point. It refuses one with the other mark, which may well group its thousands.
func (d *decimalMark) plain(number string) (_ string, ok bool) {
	for _, mark := range []string{".", ","} {
		if !strings.Contains(number, mark) {
			continue
		} else if *d != "" && string(*d) != mark {
			return "", false
		}
		*d = decimalMark(mark)
	}
	return strings.Replace(number, ",", ".", 1), true
}

// mixedMarks ends the error for a number that plain refuses.
const mixedMarks = "has another decimal mark than the numbers before it; write all of them like 1234.5"

// maxRowBytes bounds a row of a table, since every column takes far more memory than its separator.
const maxRowBytes = 8192

func checkRows(text string) error {
	row := 0
	for line := range strings.Lines(text) {
		row++
		if len(line) > maxRowBytes {
			return fmt.Errorf("line %d is over %d bytes long", row, maxRowBytes)
		}
	}
	return nil
}
