package fleet

import (
	"strings"

	"google.golang.org/protobuf/reflect/protoreflect"

	"harbourline.example/calltree/internal/validator/mesh"
	"harbourline.example/calltree/internal/validator/nodepb"
)

// count adds to the census, if the fleet keeps one.
func (f *Fleet) count(work string) {
	if f.Census != nil {
		f.Census[work]++
	}
}

// countMessage names a message by its type and by the parts that it has.
func (f *Fleet) countMessage(message mesh.Message) {
	if f.Census == nil {
		return
	}
	f.Census["messages"]++
	body := decode(message.Channel, message.Bytes)
	if body == nil {
		return
	}
	var parts []string
	fields := body.ProtoReflect().Descriptor().Fields()
	for i := range fields.Len() {
		if field := fields.Get(i); field.Kind() == protoreflect.MessageKind && body.ProtoReflect().Has(field) {
			parts = append(parts, string(field.Name()))
		}
	}
	if notice, ok := body.(*nodepb.Notice); ok && len(notice.Shares) > 0 && notice.Shares[0].Certificate != nil {
		parts = []string{"certificate"}
	}
	f.Census[string(body.ProtoReflect().Descriptor().FullName().Parent())+"."+
		string(body.ProtoReflect().Descriptor().Name())+": "+strings.Join(parts, " ")]++
}
