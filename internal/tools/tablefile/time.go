package tablefile

import (
	"errors"
	"fmt"
	"regexp"
	"strconv"
	"strings"
	"sync"
	"time"
)

var (
	yearFirstPattern = regexp.MustCompile(`^(\d{4})[-/.](\d\d?)[-/.](\d\d?)(?:[Tt]|,?\s+|$)`)
	// No locale writes the month first with points.
	dayFirstPattern = regexp.MustCompile(`^(\d\d?)\.(\d\d?)\.(\d{4})(?:,?\s+|$)`)
	yearLastPattern = regexp.MustCompile(`^\d\d?[-/.]\d\d?[-/.]\d\d`)
	clockPattern    = regexp.MustCompile(`^(\d\d?):(\d\d)(?::(\d\d)(?:[.,]\d+)?)?\s*(?i:([ap])m\b)?\s*`)
	offsetPattern   = regexp.MustCompile(`^(?i:utc|gmt)?\s*([-+])(0?\d|1[0-4])(?::?([0-5]\d))?$`)
)

// ParseTime parses a date, a time of day and a time zone, and drops a fraction of a second. defaultZone, which may be
// nil, applies to a text without a zone. It refuses every text that could mean two instants.
func ParseTime(text string, defaultZone *time.Location) (time.Time, error) {
	date, rest, err := cutDate(text)
	if err != nil {
		return time.Time{}, err
	}
	clock := clockPattern.FindStringSubmatch(rest)
	if clock == nil {
		return time.Time{}, errors.New("has no time of day such as 16:00 after the date")
	}
	hour, minute, second := parseDigits(clock[1]), parseDigits(clock[2]), parseDigits(clock[3])
	if halfOfDay := strings.ToLower(clock[4]); halfOfDay != "" {
		if hour < 1 || hour > 12 {
			return time.Time{}, errors.New("has AM or PM after an hour that is not 1 to 12")
		}
		hour = hour%12 + map[string]int{"p": 12}[halfOfDay]
	}
	wallText := fmt.Sprintf("%s %02d:%02d:%02d", date, hour, minute, second)
	wall, err := time.Parse(time.DateTime, wallText)
	if err != nil || wall.Year() < 1971 {
		return time.Time{}, fmt.Errorf("reads as %s, which is no valid time after 1970", wallText)
	}
	zone := defaultZone
	if zoneText := rest[len(clock[0]):]; zoneText != "" {
		if zone, err = ParseTimeZone(zoneText); err != nil {
			return time.Time{}, err
		}
	}
	if zone == nil {
		return time.Time{}, errors.New("has no time zone; add one such as UTC, +01:00 or Europe/Zurich, or pass --time-zone")
	}
	return findInstant(wall, zone)
}

// cutDate returns the date at the start of text as YYYY-MM-DD.
func cutDate(text string) (date, rest string, err error) {
	if match := yearFirstPattern.FindStringSubmatch(text); match != nil {
		return fmt.Sprintf("%s-%02s-%02s", match[1], match[2], match[3]), text[len(match[0]):], nil
	}
	if match := dayFirstPattern.FindStringSubmatch(text); match != nil {
		return fmt.Sprintf("%s-%02s-%02s", match[3], match[2], match[1]), text[len(match[0]):], nil
	}
	if yearLastPattern.MatchString(text) {
		return "", "", errors.New("does not show which number is the day and which the month; write the date as YYYY-MM-DD")
	}
	return "", "", errors.New("is not a date and time such as 2030-01-31 16:00 UTC")
}

func parseDigits(digits string) int {
	value, _ := strconv.Atoi(digits) // An absent group of a pattern is 0.
	return value
}

// ParseTimeZone parses UTC, an offset from it, or a name of the IANA database. It refuses an abbreviation, which
// several zones can share and which desks use also while daylight saving time applies.
func ParseTimeZone(text string) (*time.Location, error) {
	if upper := strings.ToUpper(text); upper == "Z" || upper == "UTC" || upper == "GMT" {
		return time.UTC, nil
	}
	if match := offsetPattern.FindStringSubmatch(text); match != nil {
		offset := 3600*parseDigits(match[2]) + 60*parseDigits(match[3])
		if match[1] == "-" {
			offset = -offset
		}
		return time.FixedZone(text, offset), nil
	}
	if strings.Contains(text, "/") {
		if zone, err := loadZone(text); err == nil {
			return zone, nil
		}
	}
	return nil, fmt.Errorf("time zone %.40q is unknown or ambiguous; use UTC, an offset such as +01:00, or a name such as Europe/Zurich", text)
}

// loadedZones saves reading the zone's file for each row.
var loadedZones sync.Map

func loadZone(name string) (*time.Location, error) {
	if zone, isLoaded := loadedZones.Load(name); isLoaded {
		return zone.(*time.Location), nil //nolint:forcetypeassert // The map holds nothing else.
	}
	zone, err := time.LoadLocation(name)
	if err == nil {
		loadedZones.Store(name, zone)
	}
	return zone, err
}

// findInstant returns the one instant at which the clocks of zone show wall.
func findInstant(wall time.Time, zone *time.Location) (time.Time, error) {
	var instants []time.Time
	for _, shift := range []time.Duration{-24 * time.Hour, 24 * time.Hour} {
		_, offset := wall.Add(shift).In(zone).Zone()
		instant := wall.Add(-time.Duration(offset) * time.Second)
		if _, actual := instant.In(zone).Zone(); actual == offset && (len(instants) == 0 || !instants[0].Equal(instant)) {
			instants = append(instants, instant)
		}
	}
	if len(instants) != 1 {
		return time.Time{}, fmt.Errorf("occurs %d times in %s, whose clocks change on that day; give an offset such as +01:00", len(instants), zone)
	}
	return instants[0], nil
}
