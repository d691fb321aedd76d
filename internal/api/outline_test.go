package api

import (
	"bytes"
	"slices"
	"testing"
	"testing/iotest"

	"github.com/go-json-experiment/json"
	"github.com/go-json-experiment/json/jsontext"
)

// FuzzOutline holds eachItem to a whole decoder: both take the same texts, and find the same items.
func FuzzOutline(f *testing.F) {
	for _, seed := range []string{
		`{"claims":[]}`, ` { "cl\u0061ims" : [ {"a":"]},\\\"", "b":[{}]} , 7,"\\",null ] } `, `{"claims":[1,]}`, `{"claims":[,1]}`,
		`{"claims":[1 2]}`, `{"claims":[{]}]}`, `{"claims":[]}x`, `{"claims":[],}`, `{"claims":[],"claims":[]}`, `{"claims":[1:2]}`,
		`{"claims":[1}}`, `{"claims":[] 1}`, `{claims:[]}`, `{null:[]}`, `{"claims":{}}`, `{"claims":["`, `{}`, `[]`, ``,
	} {
		f.Add([]byte(seed))
	}
	f.Fuzz(func(t *testing.T, text []byte) {
		loose := json.JoinOptions(lenient, jsontext.AllowDuplicateNames(true))
		var got []jsontext.Value
		err := eachItem(iotest.OneByteReader(bytes.NewReader(text)), "claims", func(item []byte) error {
			got = append(got, slices.Clone(item))
			if !jsontext.Value(item).IsValid(loose) {
				return notJSON("an item")
			}
			return nil
		})
		var want struct {
			Claims []jsontext.Value `json:"claims"`
		}
		text = bytes.TrimPrefix(text, byteOrderMark)
		wantErr := json.Unmarshal(text, &want, strict, loose)
		switch {
		case err == nil && (wantErr != nil || !slices.EqualFunc(got, want.Claims, func(a, b jsontext.Value) bool { return bytes.Equal(a, b) })):
			t.Errorf("took %q as %q, which is %q, %v", text, got, want.Claims, wantErr)
		case err != nil && wantErr == nil && want.Claims != nil && jsontext.Value(text).IsValid(lenient):
			t.Errorf("refused %q: %v", text, err)
		}
	})
}
