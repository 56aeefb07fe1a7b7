package link

import (
	"encoding/binary"
	"strconv"
	"testing"
)

func TestTextsKeepTheirNumbersThroughAFreshStart(t *testing.T) {
	var sent Texts
	var heard Heard
	definitions := 0
	for i := range 3 * textSlots {
		sent.begin(false)
		texts := []string{"the same each time", "text " + strconv.Itoa(i)}
		numbers := []uint32{sent.Number(texts[0]), sent.Number(texts[1])}
		for frames := sent.definitions; len(frames) > 0; definitions++ {
			size := headerSize + int(binary.BigEndian.Uint32(frames))
			if !heard.define(frames[headerSize:size]) {
				t.Fatalf("a definition for message %d was refused", i)
			}
			frames = frames[size:]
		}
		for j, n := range numbers {
			if n != 0 && heard[n-1] != texts[j] {
				t.Fatalf("%q arrived as %q", texts[j], heard[n-1])
			}
		}
	}
	if repeats := definitions - 3*textSlots; repeats < 1 || repeats > 4 {
		t.Errorf("the repeated text crossed %d times", repeats)
	}
}
