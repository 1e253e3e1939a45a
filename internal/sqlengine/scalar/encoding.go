package scalar

import (
	"bytes"
	"crypto/md5"
	"crypto/rand"
	"crypto/sha1"
	"crypto/sha256"
	"crypto/sha512"
	"encoding/base64"
	"encoding/binary"
	"encoding/hex"
	"fmt"
	"hash"
	"hash/crc32"
	"math"
	"math/bits"
	"net"
	"net/netip"
	"slices"
	"strconv"
	"strings"

	"github.com/dolthub/go-mysql-server/sql"
	"github.com/google/uuid"
)

var encodingFunctions = map[string]*definition{
	"ascii": defineFunction("b", returnSigned, func(in *invocation) any { return int((in.getText(0) + "\x00")[0]) }),
	"ord":   defineFunction("s", returnSigned, computeCharacterCode),
	"char":  defineFunction("u*u", returnBinary, computeCharacters).markLazy(),
	"hex":   defineFunction("x", returnText, computeHexadecimal),
	"unhex": defineFunction("b", returnBinary, func(in *invocation) any {
		data, err := hex.DecodeString(strings.Repeat("0", len(in.getText(0))%2) + in.getText(0))
		return in.checkDecoding(data, err == nil)
	}),
	"bin":         defineFunction("n", returnText, func(in *invocation) any { return in.convertBase(10, 2) }),
	"oct":         defineFunction("n", returnText, func(in *invocation) any { return in.convertBase(10, 8) }),
	"conv":        defineFunction("nii", returnText, func(in *invocation) any { return in.convertBase(in.getCount(1), in.getCount(2)) }),
	"to_base64":   defineFunction("b", returnText, encodeBase64),
	"from_base64": defineFunction("b", returnBinary, decodeBase64),
	"crc32":       defineFunction("b", returnUnsigned, func(in *invocation) any { return uint64(crc32.ChecksumIEEE([]byte(in.getText(0)))) }),
	"md5":         defineFunction("b", returnText, func(in *invocation) any { return computeDigest(md5.New(), in.getText(0)) }),
	"sha1":        defineFunction("b", returnText, func(in *invocation) any { return computeDigest(sha1.New(), in.getText(0)) }),
	"sha2": defineFunction("bi", returnText, func(in *invocation) any {
		if newHash := sha2Variants[in.getCount(1)]; newHash != nil {
			return computeDigest(newHash(), in.getText(0))
		}
		return in.addWarning(codeWrongArgument, "Incorrect hash length %d for function sha2", in.getCount(1))
	}),
	"random_bytes": {parameters: "i", inferType: returnBinary, isVolatile: true, compute: func(in *invocation) any {
		if in.getCount(0) < 1 || in.getCount(0) > maxRandomBytes {
			return in.reportOverflow()
		}
		data := make([]byte, in.getCount(0))
		rand.Read(data)
		return data
	}},
	"is_uuid":     defineFunction("b", returnBoolean, func(in *invocation) any { return parseUUID(in.getText(0)) != nil }),
	"uuid_to_bin": defineFunction("b?l", returnBinary, convertUUID).markLazy(),
	"bin_to_uuid": defineFunction("b?l", returnText, convertUUID).markLazy(),
	"inet_aton":   defineFunction("b", returnUnsigned, parseAddress),
	"inet6_aton":  defineFunction("b", returnBinary, parseAddress),
	"inet_ntoa": defineFunction("u", returnText, func(in *invocation) any {
		return in.checkDecoding(net.IP(binary.BigEndian.AppendUint32(nil, uint32(in.getBits(0)))).String(), in.getBits(0) <= math.MaxUint32)
	}),
	"inet6_ntoa": defineFunction("b", returnText, func(in *invocation) any {
		address, isValid := netip.AddrFromSlice([]byte(in.getText(0)))
		text := address.String()
		if data := address.AsSlice(); address.Is6() && len(bytes.TrimLeft(data, "\x00")) > 2 && len(bytes.TrimLeft(data, "\x00")) <= net.IPv4len {
			text = "::" + net.IP(data[net.IPv6len-net.IPv4len:]).String()
		}
		return in.checkDecoding(text, isValid && (in.operands[0].kind == kindBinary || in.operands[0].kind == kindHex))
	}),
}

const maxRandomBytes = 1024

var sha2Variants = map[int]func() hash.Hash{0: sha256.New, 224: sha256.New224, 256: sha256.New, 384: sha512.New384, 512: sha512.New}

func computeDigest(digest hash.Hash, data string) string {
	digest.Write([]byte(data))
	return hex.EncodeToString(digest.Sum(nil))
}

func (in *invocation) checkDecoding(result any, isValid bool) any {
	if !isValid {
		return in.addWarning(codeWrongArgument, "Incorrect value: '%.128s' for function %s", fmt.Sprint(in.values[0]), in.name)
	}
	return result
}

func computeCharacterCode(in *invocation) any {
	first, code := sliceCharacters(in.getText(0), 0, 1), 0
	data := []byte(encodeText(in.shared.collation, first))
	if in.shared.collation == sql.Collation_binary {
		data = narrowCharacters(first)
	}
	for _, current := range data {
		code = code<<8 | int(current)
	}
	return code
}

func computeCharacters(in *invocation) any {
	data := []byte{}
	for index := range in.operands {
		if code, isNumber := in.evaluateArgument(index).(uint64); isNumber {
			data = append(data, binary.BigEndian.AppendUint32(nil, uint32(code))[min(bits.LeadingZeros32(uint32(code))/8, 3):]...)
		}
	}
	return data
}

func computeHexadecimal(in *invocation) any {
	argument := &in.operands[0]
	if argument.kind.isNumber() {
		return fmt.Sprintf("%X", in.convertToInteger(in.values[0], argument).getBits())
	}
	if data := in.convertToBytes(in.values[0], argument); in.allowsLength(2 * len(data)) {
		return fmt.Sprintf("%X", data)
	}
	return nil
}

// convertBase reads the longest prefix of digits. A negative base means a signed number.
func (in *invocation) convertBase(fromBase, toBase int) any {
	text, inputBase, outputBase := in.getText(0), max(fromBase, -fromBase), max(toBase, -toBase)
	if text == "" || min(inputBase, outputBase) < 2 || max(inputBase, outputBase) > 36 {
		return nil
	}
	if group := in.operands[0].kind; group == kindBit || group == kindHex {
		text, inputBase = hex.EncodeToString([]byte(text)), 16
	}
	text = strings.ToLower(strings.TrimLeft(text, whitespace))
	digits := text[measureSign(text):]
	digits = digits[:len(digits)-len(strings.TrimLeft(digits, "0123456789abcdefghijklmnopqrstuvwxyz"[:inputBase]))]
	if digits == "" {
		in.warnOfTruncation("DECIMAL", text)
	}
	magnitude, err := strconv.ParseUint("0"+digits, inputBase, selectValue(fromBase < 0, 63, 64))
	if err != nil {
		return in.rejectValue("%s of %.80q, which exceeds 64 bits; convert a shorter prefix", strings.ToUpper(in.name), text)
	}
	number := attachSign(magnitude, strings.HasPrefix(text, "-")).getBits()
	if toBase < 0 {
		return strings.ToUpper(strconv.FormatInt(int64(number), outputBase))
	}
	return strings.ToUpper(strconv.FormatUint(number, outputBase))
}

// base64LineBytes is the input of one line of 76 characters.
const base64LineBytes = 57

func encodeBase64(in *invocation) any {
	var lines []any
	for chunk := range slices.Chunk([]byte(in.getText(0)), base64LineBytes) {
		lines = append(lines, base64.StdEncoding.EncodeToString(chunk))
	}
	return in.joinTexts(lines, "\n")
}

func decodeBase64(in *invocation) any {
	data, err := base64.StdEncoding.DecodeString(strings.Join(strings.Fields(in.getText(0)), ""))
	return selectValue[any](err == nil, data, nil)
}

// parseUUID returns nil for invalid text.
func parseUUID(text string) []byte {
	if identifier, err := uuid.Parse(text); err == nil && uuid.Validate(text) == nil && !strings.Contains(text, ":") {
		return identifier[:]
	}
	return nil
}

// convertUUID is UUID_TO_BIN or BIN_TO_UUID. Their flag moves the high bits of the time to the front.
func convertUUID(in *invocation) any {
	text, isText := in.evaluateArgument(0).(string)
	if !isText {
		return nil
	}
	isParsing, isSwapped := in.name == "uuid_to_bin", len(in.operands) == 2 && in.evaluateArgument(1) == true
	switch data := selectValue(isParsing, parseUUID(text), []byte(text)); {
	case len(data) != len(uuid.Nil):
		return in.setError(codeWrongArgument.New("Incorrect string value: %.128q for function %s", text, in.name))
	case isParsing:
		return selectValue(isSwapped, slices.Concat(data[6:8], data[4:6], data[:4], data[8:]), data)
	default:
		return uuid.UUID(selectValue(isSwapped, slices.Concat(data[4:8], data[2:4], data[:2], data[8:]), data)).String()
	}
}

// parseAddress is INET_ATON or INET6_ATON.
func parseAddress(in *invocation) any {
	text := in.getText(0)
	address, err := netip.ParseAddr(text)
	switch {
	case err != nil && text != "" && strings.Trim(text, ".0123456789") == "":
		return in.rejectValue("the IPv4 address %.64q; write four numbers below 256 without leading zeros", text)
	case in.name == "inet6_aton":
		return in.checkDecoding(address.AsSlice(), err == nil && address.Zone() == "")
	case !address.Is4():
		return in.checkDecoding(nil, false)
	}
	return uint64(binary.BigEndian.Uint32(address.AsSlice()))
}
