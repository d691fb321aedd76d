package client_test

import (
	"testing"
	"time"

	"tallowreach.example/echomem/client"
)

func TestTimesAsPeopleWriteThem(t *testing.T) {
	want := time.Date(2027, 1, 5, 12, 0, 0, 5e8, time.UTC)
	for _, text := range []string{
		"2027-01-05T12:00:00.5Z", "2027-01-05t12:00:00.5z", "2027-01-05 12:00:00.500000+00:00", "2027-01-05T12:00:00,5+0000",
		"2027-01-05 17:30:00.5 +0530", "2027-01-05 11:00:00.5-01", "2027-01-05 11:30:00.5-00:30",
	} {
		if got, err := client.ParseTime(text); err != nil || !got.Equal(want) {
			t.Errorf("%s gave %v, %v", text, got, err)
		}
	}
	for _, text := range []string{
		"", "2027-01-05", "2027-01-05 12:00:00", "2027-01-05T12:00:00+24:00", "2027-01-05T12:00:00+00:60", "2027-02-30T12:00:00Z", "2027-01-05T12:00:00Z\n",
	} {
		if got, err := client.ParseTime(text); err == nil {
			t.Errorf("%q gave %v", text, got)
		}
	}
}
