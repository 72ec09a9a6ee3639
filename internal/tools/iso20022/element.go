// Package iso20022 converts ISO 20022 payment messages to transfers, and results and entries to ISO 20022 reports.
// docs/gateway.md has the mapping.
package iso20022

import (
	"bytes"
	"encoding/xml"
	"errors"
	"fmt"
	"io"
	"slices"
	"strings"
)

// The limits of a message that is read.
const (
	MaxMessageBytes     = 32 << 20
	maxDepth            = 64
	maxElementCount     = 1_000_000
	maxTransactionCount = 10_000
	// maxEqualsSignCount bounds the equals signs in one tag and the text after it, and thereby the attributes of an element.
	maxEqualsSignCount = 4096
)

const namespacePrefix = "urn:iso:std:iso:20022:tech:xsd:"

// element is a node of a document that is read or written.
type element struct {
	name     xml.Name
	line     int
	text     []byte
	currency string
	children []*element
}

// parseDocument returns a node without a name, whose only child is the root element of data.
func parseDocument(data []byte) (*element, error) {
	if len(data) > MaxMessageBytes {
		return nil, fmt.Errorf("the message exceeds the limit of %d bytes", MaxMessageBytes)
	}
	// The decoder allocates all attributes of a tag before it returns any. No tag contains a further "<".
	for tagAndText := range bytes.SplitSeq(data, []byte("<")) {
		if bytes.Count(tagAndText, []byte("=")) > maxEqualsSignCount {
			return nil, fmt.Errorf("an element exceeds the limit of %d attributes or equals signs", maxEqualsSignCount)
		}
	}
	decoder := xml.NewDecoder(bytes.NewReader(bytes.TrimPrefix(data, []byte("\uFEFF"))))
	decoder.CharsetReader = func(string, io.Reader) (io.Reader, error) { return nil, errors.New("ISO 20022 requires UTF-8") }
	stack := []*element{{}}
	for elementCount := 0; ; {
		line, _ := decoder.InputPos()
		token, err := decoder.Token()
		if errors.Is(err, io.EOF) {
			break
		} else if err != nil {
			return nil, fmt.Errorf("the message is not well-formed XML in UTF-8: %.200s", err.Error())
		}
		switch parent := stack[len(stack)-1]; token := token.(type) {
		case xml.Directive:
			return nil, fmt.Errorf("line %d: a DOCTYPE or an entity declaration is not accepted", line)
		case xml.StartElement:
			if elementCount++; elementCount > maxElementCount || len(stack) > maxDepth {
				return nil, fmt.Errorf("line %d: the message exceeds the limit of %d elements or %d levels", line, maxElementCount, maxDepth)
			}
			child := &element{name: token.Name, line: line}
			for _, attribute := range token.Attr {
				if attribute.Name == (xml.Name{Local: "Ccy"}) {
					if child.currency != "" {
						return nil, fmt.Errorf("line %d: the attribute Ccy is repeated", line)
					}
					child.currency = attribute.Value
				}
			}
			parent.children, stack = append(parent.children, child), append(stack, child)
		case xml.EndElement:
			stack = stack[:len(stack)-1]
		case xml.CharData:
			if len(parent.children) == 0 {
				parent.text = append(parent.text, token...)
			}
		}
	}
	if rootCount := len(stack[0].children); rootCount != 1 {
		return nil, fmt.Errorf("the input has %d root elements, expected one XML document", rootCount)
	}
	return stack[0], nil
}

// listOutermost returns the descendants that match, without searching inside a match.
func (e *element) listOutermost(isMatch func(*element) bool) (matches []*element) {
	for _, child := range e.children {
		if isMatch(child) {
			matches = append(matches, child)
		} else {
			matches = append(matches, child.listOutermost(isMatch)...)
		}
	}
	return matches
}

// listChildren ignores namespaces, so that an element with a wrong prefix cannot be overlooked.
func (e *element) listChildren(name string) (matches []*element) {
	for _, child := range e.children {
		if child.name.Local == name {
			matches = append(matches, child)
		}
	}
	return matches
}

func (e *element) getText() string {
	if e == nil {
		return ""
	}
	return string(bytes.TrimSpace(e.text))
}

// newElement returns an element to write. It drops nil children, and is nil if none remains.
func newElement(path string, children ...*element) *element {
	if children = slices.DeleteFunc(children, func(child *element) bool { return child == nil }); len(children) == 0 {
		return nil
	}
	return nestElement(path, &element{children: children})
}

// newText returns an element to write, or nil for an empty text.
func newText(path, text string) *element {
	if text == "" {
		return nil
	}
	return nestElement(path, &element{text: []byte(text)})
}

// nestElement gives inner the last name of path, and returns it inside elements with the other names.
func nestElement(path string, inner *element) *element {
	name, rest, isNested := strings.Cut(path, "/")
	if isNested {
		inner = &element{children: []*element{nestElement(rest, inner)}}
	}
	inner.name.Local = name
	return inner
}

// typicalBytes holds a report of one payment, or one entry.
const typicalBytes = 1024

func encodeDocument(definition string, root *element) []byte {
	buffer := bytes.NewBuffer(make([]byte, 0, typicalBytes))
	buffer.WriteString(xml.Header + `<Document xmlns="` + namespacePrefix + definition + `">`)
	root.writeTo(buffer)
	buffer.WriteString("</Document>\n")
	return buffer.Bytes()
}

// encodeElement returns an element without a name, whose text is the markup of e.
func (e *element) encodeElement() *element {
	buffer := bytes.NewBuffer(make([]byte, 0, typicalBytes))
	e.writeTo(buffer)
	return &element{text: buffer.Bytes()}
}

func (e *element) writeTo(buffer *bytes.Buffer) {
	if e.name.Local == "" {
		buffer.Write(e.text)
		return
	}
	buffer.WriteByte('<')
	buffer.WriteString(e.name.Local)
	if e.currency != "" {
		buffer.WriteString(` Ccy="` + e.currency + `"`) // An asset code has only letters and digits.
	}
	buffer.WriteByte('>')
	_ = xml.EscapeText(buffer, e.text) // A bytes.Buffer never fails.
	for _, child := range e.children {
		child.writeTo(buffer)
	}
	buffer.WriteString("</")
	buffer.WriteString(e.name.Local)
	buffer.WriteByte('>')
}
