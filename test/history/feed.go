package history

import (
	"fmt"
	"strconv"
	"strings"
)

// Feed is a stretch of one stream of /v1/feed or /v1/watch. A stream goes on
// across reconnections, until the node refuses to resume it.
type Feed struct {
	Stream int  `json:"stream"`
	Opened Time `json:"opened"`
	// MinCount is the threshold of a watch.
	MinCount int `json:"min_count,omitempty"`
	// Open says that a watch goes by the open count, which is then what its items have.
	Open bool `json:"open,omitempty"`
	// Joined says likewise that it goes by the joined count.
	Joined bool `json:"joined,omitempty"`
	// Paged says that it is a pager's reports, whose stretches may be from different nodes.
	Paged bool `json:"paged,omitempty"`
	// First is the position of Items[0] in the stream, from 0.
	First int       `json:"first"`
	Items FeedItems `json:"items"`
	// Drained says that the stream was still open after the audit, and had caught up or stood still.
	Drained bool `json:"drained,omitempty"`
}

// FeedItem is one event of a stream, and when it arrived.
type FeedItem struct {
	// ID is a claim's in a feed, and a finding's in a watch. A history keeps only its ShortID.
	ID    string `json:"id"`
	Count int    `json:"count"`
	Fell  bool   `json:"fell"`
	// OpenCount and JoinedCount are read from an event, and not kept.
	OpenCount   int  `json:"open_count"`
	JoinedCount int  `json:"joined_count"`
	Seen        Time `json:"-"`
}

// ShortID keeps a claim's clock and 48 bits of its hash, or as many characters of a finding's id.
func ShortID(id string) string { return id[:min(len(id), 16+1+12)] }

// FeedItems are most of a large history, so they are written as one string. Each is
// "ID COUNT MICROSECONDS-SINCE-THE-LAST" and then ";", with a "!" before the ID of a fall.
type FeedItems []FeedItem

// MarshalText packs the items.
func (items FeedItems) MarshalText() (text []byte, _ error) {
	var last Time
	for _, item := range items {
		if item.Fell {
			text = append(text, '!')
		}
		text = append(append(text, ShortID(item.ID)...), ' ')
		text = append(strconv.AppendInt(text, int64(item.Count), 10), ' ')
		text = append(strconv.AppendInt(text, int64(item.Seen-last), 10), ';')
		last = item.Seen
	}
	return text, nil
}

// UnmarshalText unpacks them.
func (items *FeedItems) UnmarshalText(text []byte) error {
	var seen Time
	for packed := range strings.FieldsFuncSeq(string(text), func(r rune) bool { return r == ';' }) {
		rest, fell := strings.CutPrefix(packed, "!")
		id, rest, _ := strings.Cut(rest, " ")
		countText, sinceText, _ := strings.Cut(rest, " ")
		count, countErr := strconv.Atoi(countText)
		since, sinceErr := strconv.ParseInt(sinceText, 10, 64)
		if countErr != nil || sinceErr != nil {
			return fmt.Errorf("malformed item of a stream: %q", packed)
		}
		seen += Time(since)
		*items = append(*items, FeedItem{ID: id, Count: count, Fell: fell, Seen: seen})
	}
	return nil
}
