//go:build ignore

// This program wrote table.txt from Unicode 15.0.0. It refuses another version, because the table is frozen.
package main

import (
	"bytes"
	"fmt"
	"log"
	"os"
	"strings"
	"unicode"
	"unicode/utf8"

	"golang.org/x/text/cases"
	"golang.org/x/text/unicode/norm"
)

// The lower-case Cyrillic and Greek letters in homoglyphs look, in at least one case, like those in latinLetters.
var (
	homoglyphs   = []rune("авекмнорстухіјѕαβεζηικμνορτυχı")
	latinLetters = []rune("abekmhopctyxijsabezhikmnoptyxi")
)

func replaceCharacter(character rune) rune {
	for index, homoglyph := range homoglyphs {
		if character == homoglyph {
			return latinLetters[index]
		}
	}
	const brailleBlank = 0x2800
	switch {
	case character == brailleBlank, norm.NFD.PropertiesString(string(character)).CCC() != 0,
		unicode.In(character, unicode.White_Space, unicode.Cf, unicode.Other_Default_Ignorable_Code_Point, unicode.Variation_Selector):
		return -1
	case unicode.Is(unicode.Dash, character):
		return '-'
	case strings.ContainsRune("‘’‚‛′ʼ", character):
		return '\''
	case strings.ContainsRune("“”„‟", character):
		return '"'
	case strings.ContainsRune("⁄∕", character):
		return '/'
	}
	return character
}

func main() {
	if unicode.Version != "15.0.0" || norm.Version != "15.0.0" {
		log.Fatalf("the Unicode versions are %s and %s, expected 15.0.0", unicode.Version, norm.Version)
	}
	var table bytes.Buffer
	for character := rune(utf8.RuneSelf); character <= unicode.MaxRune; character++ {
		if !utf8.ValidRune(character) || (0xAC00 <= character && character <= 0xD7A3) {
			continue
		}
		folded := string(character)
		for previous := ""; folded != previous; {
			previous, folded = folded, strings.Map(replaceCharacter, norm.NFKD.String(cases.Fold().String(strings.ToUpper(norm.NFKD.String(folded)))))
			folded = strings.ToLower(folded)
		}
		if folded == string(character) {
			continue
		}
		fmt.Fprintf(&table, "%X", character)
		for _, replacement := range folded {
			fmt.Fprintf(&table, " %X", replacement)
		}
		table.WriteByte('\n')
	}
	if err := os.WriteFile("table.txt", table.Bytes(), 0o644); err != nil {
		log.Fatal(err)
	}
}
