package crashlog

import "testing"

func TestALongFileNameThatReadsAsWordsIsNoToken(t *testing.T) {
	for name, refused := range map[string]bool{
		"AbstractParserOfHeadersAndPalettesForInterlacedImagesTest.cpp":     false,
		"src/abstractParserOfHeadersAndPalettesForInterlacedImagesTest.cpp": false,
		"qhxwktzRMbvlpncjqhxwkTZrmbvlpncjqhxwktzrMBvlpncjsum.c":             true,
		"qhxwktzrmbvlpncjqhxwktzrmbvlpncjqhxwktzrmbvlpncjSum.c":             true,
	} {
		if log, got := mustRead(t, name+":3:30: runtime error: division by zero\n"); (log.Faults[0].Err != nil) != refused {
			t.Errorf("%s: got %q", name, got)
		}
	}
}
