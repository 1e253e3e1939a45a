package query

import (
	"cmp"
	"slices"

	"github.com/dolthub/go-mysql-server/sql"
	"github.com/dolthub/go-mysql-server/sql/types"

	"rangefill/internal/encoding/rowcodec"
	"rangefill/internal/gateway/accesspath"
	"rangefill/internal/rpc/pb"
	"rangefill/internal/sqlengine/scalar"
)

const (
	maxTrialPartCount = 8
	// A part has trialPrefixLength characters of a TEXT, of a BLOB, and of a string of more than maxWholeStringLength.
	maxWholeStringLength = 255
	trialPrefixLength    = 63
)

// trialColumn is a column that the conditions of a tableAccess read.
type trialColumn struct {
	part *rowcodec.KeyPart
	// restriction is that of constantConjuncts.
	restriction       accesspath.RestrictionKind
	constantConjuncts []*predicate
	// lookupConjunct, unless nil, equates the column with an outer column or a subquery.
	lookupConjunct *predicate
}

func makeTrialPart(access *tableAccess, columnIndex int) *pb.KeyPart {
	part, columnType := &pb.KeyPart{ColumnIndex: uint32(columnIndex)}, access.table.GetSchema().Codec.Columns[columnIndex].Type
	if text, isText := columnType.(sql.StringType); isText && (types.IsTextBlob(text) || text.MaxCharacterLength() > maxWholeStringLength) {
		part.PrefixLength = trialPrefixLength
	}
	return part
}

// listKeyParts returns a part for each column of access in slots that an index may have. Those of the primary key come first.
func listKeyParts(access *tableAccess, slots sql.ColSet) (parts []*rowcodec.KeyPart) {
	for index, current := range access.member.getVisibleColumns() {
		if !slots.Contains(current.slot) {
			continue
		}
		if key := access.table.MakeHypotheticalKey(makeTrialPart(access, index)); key != nil {
			parts = append(parts, key.Parts[0])
		}
	}
	getRank := func(part *rowcodec.KeyPart) uint {
		return uint(slices.IndexFunc(access.table.GetSchema().Descriptor.PrimaryKey, part.Descriptor.EqualVT))
	}
	slices.SortStableFunc(parts, func(left, right *rowcodec.KeyPart) int { return cmp.Compare(getRank(left), getRank(right)) })
	return parts
}

func getConjunctSlots(conjuncts []*predicate) (slots sql.ColSet) {
	for _, conjunct := range conjuncts {
		slots.UnionWith(conjunct.slots)
	}
	return slots
}

func listTrialColumns(ctx *sql.Context, access *tableAccess, query *accesspath.Query) (columns []trialColumn) {
	for _, part := range listKeyParts(access, getConjunctSlots(access.conjuncts)) {
		column := trialColumn{part: part, restriction: accesspath.ClassifyRestriction(ctx, query, part, query.Conjuncts...)}
		for _, conjunct := range access.conjuncts {
			if accesspath.ClassifyRestriction(ctx, query, part, conjunct.Expression) != accesspath.Unrestricted {
				column.constantConjuncts = append(column.constantConjuncts, conjunct)
			} else if conjunct.allowsLookup(ctx, access.member, part) {
				column.lookupConjunct = conjunct
			}
		}
		columns = append(columns, column)
	}
	return columns
}

// allowsLookup reports whether conjunct equates part, in the order of a key, with values from outside member.
func (conjunct *predicate) allowsLookup(ctx *sql.Context, member *source, part *rowcodec.KeyPart) bool {
	isPart := func(operand sql.Expression) bool {
		return part.IsComputedBy(ctx, operand) && findSlots(operand).SubsetOf(member.slots)
	}
	if test, isList := conjunct.Expression.(*membership); isList {
		return !test.outerSlots.Intersects(member.slots) && slices.ContainsFunc(test.equalities, func(equality *predicate) bool { return equality.allowsLookup(ctx, member, part) })
	}
	own, _ := conjunct.splitEquality(member.slots)
	return own != nil && (conjunct.hasSubquery || !conjunct.slots.SubsetOf(member.slots)) && len(scalar.ListBounds(conjunct.Expression, isPart)) > 0
}

func selectParts(columns []trialColumn, isSelected func(trialColumn) bool) (parts []*pb.KeyPart) {
	for _, column := range columns {
		if isSelected(column) {
			parts = append(parts, column.part.Descriptor)
		}
	}
	return parts
}

func listRangeSuffixes(columns []trialColumn) (suffixes [][]*pb.KeyPart) {
	return slices.Collect(slices.Chunk(selectParts(columns, func(column trialColumn) bool {
		return column.restriction == accesspath.RestrictedToIntervals && column.lookupConjunct == nil
	}), 1))
}

// makeOrderSuffix returns the parts that give order after equalParts, of which the first ascends, or nil.
func makeOrderSuffix(access *tableAccess, order sql.SortConditions, equalParts []*pb.KeyPart) (suffix []*pb.KeyPart) {
	var firstDirection sql.SortOrder
	for _, condition := range order {
		index := slices.IndexFunc(access.member.columns, func(current *column) bool { return current.slot == getFieldSlot(condition.Expr) })
		if index < 0 {
			return nil
		}
		if slices.ContainsFunc(slices.Concat(equalParts, suffix), func(part *pb.KeyPart) bool { return int(part.ColumnIndex) == index }) {
			continue
		}
		if len(suffix) == 0 {
			firstDirection = condition.Order
		}
		suffix = append(suffix, makeTrialPart(access, index))
		suffix[len(suffix)-1].IsDescending = condition.Order != firstDirection
	}
	return suffix
}

// removePrimaryKeySuffix omits the last parts if they begin the primary key, with which every index ends.
func removePrimaryKeySuffix(table *pb.Table, parts []*pb.KeyPart) []*pb.KeyPart {
	for count := min(len(parts), len(table.PrimaryKey)); count > 0; count-- {
		if slices.EqualFunc(parts[len(parts)-count:], table.PrimaryKey[:count], (*pb.KeyPart).EqualVT) {
			return parts[:len(parts)-count]
		}
	}
	return parts
}
