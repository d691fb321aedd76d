package api

import (
	"time"

	"tallowreach.example/echomem/claim"
	"tallowreach.example/echomem/client"
)

func parseTime(field, text string) (time.Time, error) {
	t, err := client.ParseTime(text)
	if err != nil {
		return t, invalid(field, "%v", err)
	}
	return t, nil
}

// parseUpperBound reads an optional time as the clock below which ids must lie, or 0 for no bound.
func parseUpperBound(field, text string) (uint64, error) {
	if text == "" {
		return 0, nil
	}
	t, err := parseTime(field, text)
	if err == nil && t.UnixMicro() <= 0 {
		err = invalid(field, "must lie after the start of 1970")
	}
	return uint64(t.UnixMicro()), err
}

// parseLowerBound reads an optional time as the lowest clock that ids may have.
func parseLowerBound(field, text string) (uint64, error) {
	if text == "" {
		return 0, nil
	}
	t, err := parseTime(field, text)
	return uint64(max(t.UnixMicro(), 0)), err
}

func parseID(field, text string) (claim.ID, error) {
	id, err := claim.ParseID(text)
	if err != nil {
		return id, invalid(field, "%v", err)
	}
	return id, nil
}

func parseFindingID(field, text string) (claim.FindingID, error) {
	id, err := claim.ParseFindingID(text)
	if err != nil {
		return id, invalid(field, "%v", err)
	}
	return id, nil
}
