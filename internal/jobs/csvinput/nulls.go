package csvinput

import (
	"fmt"
	"slices"
	"strings"

	"github.com/dolthub/vitess/go/sqltypes"

	"rangefill/internal/encoding/rowcodec"
	"rangefill/internal/rpc/pb"
)

// isMemberText reports whether text is a member of an ENUM or a SET, or the empty SET.
func isMemberText(column *rowcodec.Column, text string) bool {
	members, hasMembers := column.Type.(interface{ Values() []string })
	return hasMembers && ((text == "" && column.Type.Type() == sqltypes.Set) || slices.Contains(members.Values(), text))
}

// detectNull reports whether a field stands for NULL. It fails if the field may also be a value of the column.
func (converter *rowConverter) detectNull(column *rowcodec.Column, location valueLocation, isQuoted bool) (bool, error) {
	format, text, nullText := &converter.layout.Format, location.text, defaultNullText
	if format.NullText != nil {
		nullText = *format.NullText
	}
	if (!isQuoted && text == nullText) || (isQuoted && len(text)+2 == len(nullText) && `"`+text+`"` == nullText) {
		converter.evidence.recordValue(provenNullText, location)
		return true, nil
	}
	trimmedText := strings.TrimSpace(text)
	switch {
	case text != nullText && trimmedText != "" && !strings.EqualFold(trimmedText, "null"):
	case !isText(column) && !isMemberText(column, trimmedText):
		return column.Descriptor.Kind != pb.ColumnKind_COLUMN_KIND_JSON || trimmedText != "null", nil
	case !column.Descriptor.IsNullable:
	case text == nullText:
		converter.evidence.recordValue(quotedNullText, location)
	// The exporters that escape never write NULL as an empty field.
	case format.NullText == nil && (text == "NULL" || (text == "" && !isText(column) && format.Backslash != backslashEscape)):
		return false, fmt.Errorf(`it may be a value or the SQL NULL; pass --null '%s' if it is the SQL NULL, or --null '\N' if it is a value`, text)
	}
	return false, nil
}
