package shardwire

import (
	"encoding/json"
	"fmt"
	"reflect"

	"github.com/sluicedb/sluice/internal/link"
)

// messages has every type that this package sends: those on streams, and then those of calls, which go as JSON.
var messages = []any{
	Request{}, Done{}, Credit(0), Decision{}, Probe{},
	Pins{}, Resolve{}, PassOn{}, Resolution{}, Lookup{}, Findings{}, Activity{},
}

// highest has the types whose larger values cannot be sent.
var highest = map[reflect.Type]uint64{
	reflect.TypeFor[Mode](): uint64(Bare), reflect.TypeFor[Then](): uint64(Commit), reflect.TypeFor[LockMode](): uint64(ForKeyShare),
	reflect.TypeFor[Addition](): uint64(Owed),
	reflect.TypeFor[Proof]():    uint64(Shallow), reflect.TypeFor[Sight](): uint64(Advises), reflect.TypeFor[Code](): uint64(NoCode),
	reflect.TypeFor[Grip](): uint64(Pinned), reflect.TypeFor[Waits](): uint64(Skips | Probes | Settles | Nests | Undoes),
	reflect.TypeFor[Sequences](): uint64(Draws | Recalls | Forgets), reflect.TypeFor[Care](): uint64(Traceless | Sifted | Flat),
}

// samples returns pointers to messages like this one. Each field is set in some, and any two fields differ in some.
func samples(like any) (all []any) {
	for bit, more := 0, true; more; bit++ {
		m, f := blank(like), filler{bit: bit}
		f.fill(reflect.ValueOf(m).Elem())
		all, more = append(all, m), f.booleans>>(bit+1) != 0
	}
	return all
}

func blank(like any) any { return reflect.New(reflect.TypeOf(like)).Interface() }

// filler numbers the fields in their order. A boolean gets one bit of its number, and so is a kind zero or its highest.
type filler struct {
	bit              int
	fields, booleans uint64
}

func (f *filler) fill(v reflect.Value) {
	f.fields++
	switch {
	case v.Kind() == reflect.Bool:
		f.booleans++
		v.SetBool(f.booleans>>f.bit&1 != 0)
	case highest[v.Type()] != 0:
		f.booleans++
		v.SetUint(highest[v.Type()] * (f.booleans >> f.bit & 1))
	case v.CanUint(): // The top bit shows a field that is cut short.
		v.SetUint(1<<(v.Type().Bits()-1) | f.fields)
	case v.CanInt():
		v.SetInt(1<<(v.Type().Bits()-2) | int64(f.fields))
	case v.CanFloat():
		v.SetFloat(float64(f.fields) + 0.5)
	case v.Kind() == reflect.String:
		v.SetString(fmt.Sprint("text ", f.fields))
	case v.Kind() == reflect.Slice:
		v.Set(reflect.MakeSlice(v.Type(), 2, 2))
		f.fill(v.Index(0))
		f.fill(v.Index(1))
	case v.Kind() == reflect.Pointer:
		v.Set(reflect.New(v.Type().Elem()))
		f.fill(v.Elem())
	case v.Kind() == reflect.Array:
		for i := range v.Len() {
			f.fill(v.Index(i))
		}
	case v.Kind() == reflect.Struct:
		for i := range v.NumField() {
			if v.Type().Field(i).Tag.Get("wire") != "-" {
				f.fill(v.Field(i))
			}
		}
	default:
		panic(fmt.Sprint("filler does not know ", v.Type()))
	}
}

func encode(m any) []byte {
	if m, ok := m.(link.Message); ok {
		return m.Append(nil)
	}
	text, err := json.Marshal(m)
	if err != nil {
		panic(err)
	}
	return text
}

func decode(payload []byte, into any) error {
	switch m := into.(type) {
	case *Request:
		return m.Decode(payload, nil)
	case interface{ Decode([]byte) error }:
		return m.Decode(payload)
	}
	return json.Unmarshal(payload, into)
}
