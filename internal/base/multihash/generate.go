//go:build ignore

// This program prints sha2_amd64.s: SHA-256 on 16 lanes and SHA-512 on 8 lanes of AVX-512, two interleaved
// SHA-256 with the SHA extension, and SHA-512 on 4 lanes of AVX2.
package main

import (
	"encoding/binary"
	"fmt"
	"math/big"
	"math/bits"
	"slices"
	"strings"
)

// algorithm has the parameters of FIPS 180-4. The third count of a small sigma is a shift, and all others are rotations.
type algorithm struct {
	name, suffix                                   string
	wordBytes, roundCount                          int
	bigSigma0, bigSigma1, smallSigma0, smallSigma1 [3]int
}

var (
	sha256 = algorithm{"256", "D", 4, 64, [3]int{2, 13, 22}, [3]int{6, 11, 25}, [3]int{7, 18, 3}, [3]int{17, 19, 10}}
	sha512 = algorithm{"512", "Q", 8, 80, [3]int{28, 34, 39}, [3]int{14, 18, 41}, [3]int{1, 8, 7}, [3]int{19, 61, 6}}
)

// Z0 to Z7 hold the state, Z16 to Z31 the message schedule, and Z8 to Z11 temporary values.
const byteSwap = "Z12"

func emit(format string, arguments ...any) { fmt.Printf("\t"+format+"\n", arguments...) }

func listRegisters(first, count int) (names []string) {
	for index := range count {
		names = append(names, fmt.Sprint("Z", first+index))
	}
	return names
}

// listRootFractions returns the first wordBytes bytes of the fractions of the roots of the first count primes.
func (a algorithm) listRootFractions(degree int64, count int) (words []uint64) {
	for prime := int64(2); len(words) < count; prime++ {
		if !big.NewInt(prime).ProbablyPrime(0) {
			continue
		}
		root, radicand := new(big.Int), new(big.Int).Lsh(big.NewInt(prime), uint(64*degree))
		for bit := 70; bit >= 0; bit-- {
			if new(big.Int).Exp(root.SetBit(root, bit, 1), big.NewInt(degree), nil).Cmp(radicand) > 0 {
				root.SetBit(root, bit, 0)
			}
		}
		words = append(words, binary.BigEndian.Uint64(root.FillBytes(make([]byte, 16))[8:])>>(64-8*a.wordBytes))
	}
	return words
}

func emitData(name string, wordBytes int, words ...uint64) {
	for index, word := range words {
		if word != 0 {
			fmt.Printf("DATA %s<>+%d(SB)/%d, $%#x\n", name, index*wordBytes, wordBytes, word)
		}
	}
	fmt.Printf("GLOBL %s<>(SB), RODATA|NOPTR, $%d\n\n", name, len(words)*wordBytes)
}

// emitMacro writes # as the suffix for the word size.
func (a algorithm) emitMacro(header string, instructions ...string) {
	fmt.Printf("#define %s \\\n\t%s\n\n", header, strings.ReplaceAll(strings.Join(instructions, "; \\\n\t"), "#", a.suffix))
}

// addSigma returns the instructions that add a sigma function of source to target.
func addSigma(counts [3]int, lastOperation, source, target string) string {
	return fmt.Sprintf("VPROR# $%d, %[5]s, Z8; VPROR# $%[2]d, %[5]s, Z9; %[4]s# $%[3]d, %[5]s, Z10; VPTERNLOG# $0x96, Z10, Z9, Z8; VPADD# Z8, %[6]s, %[6]s",
		counts[0], counts[1], counts[2], lastOperation, source, target)
}

func (a algorithm) emitDefinitions() {
	emitData("initial"+a.name, a.wordBytes, a.listRootFractions(2, 8)...)
	emitData("constants"+a.name, a.wordBytes, a.listRootFractions(3, a.roundCount)...)
	mask := uint64(a.wordBytes-1) * 0x0101010101010101
	emitData("byteSwap"+a.name, 8, 0x0706050403020100^mask, 0x0f0e0d0c0b0a0908^mask)
	a.emitMacro("ROUND"+a.name+"(a, b, c, d, e, f, g, h, constant)",
		"VPADD#.BCST constant, h, h",
		"VMOVDQA64 e, Z11; VPTERNLOG# $0xca, g, f, Z11; VPADD# Z11, h, h",
		addSigma(a.bigSigma1, "VPROR", "e", "h"),
		"VPADD# h, d, d",
		"VMOVDQA64 a, Z11; VPTERNLOG# $0xe8, c, b, Z11; VPADD# Z11, h, h",
		addSigma(a.bigSigma0, "VPROR", "a", "h"))
	a.emitMacro("SCHEDULE"+a.name+"(w0, w1, w9, w14)",
		addSigma(a.smallSigma0, "VPSRL", "w1", "w0"), "VPADD# w9, w0, w0", addSigma(a.smallSigma1, "VPSRL", "w14", "w0"))
}

// emitRounds runs all rounds. Without words, the table constants includes the message schedule.
func (a algorithm) emitRounds(constants string, words []string) {
	state := listRegisters(0, 8)
	for round := range a.roundCount {
		prefix := ""
		if words != nil {
			getWord := func(offset int) string { return words[(round+offset)%16] }
			if round >= 16 {
				prefix = fmt.Sprintf("SCHEDULE%s(%s, %s, %s, %s); ", a.name, getWord(0), getWord(1), getWord(9), getWord(14))
			}
			prefix += fmt.Sprintf("VPADD%s %s, %s, %[3]s; ", a.suffix, getWord(0), state[7])
		}
		emit("%sROUND%s(%s, %s<>+%d(SB))", prefix, a.name, strings.Join(state, ", "), constants, round*a.wordBytes)
		state = slices.Concat(state[7:], state[:7])
	}
}

// shuffleRows replaces each pair of rows at distance by its low and its high shuffle. It renames rows and spare.
func shuffleRows(rows []string, spare *string, distance int, low, high string) {
	for index := range rows {
		if index&distance == 0 {
			first, second := rows[index], rows[index+distance]
			emit("%s %s, %s, %s; %s %[2]s, %[3]s, %[2]s", low, second, first, *spare, high)
			rows[index], *spare = *spare, first
		}
	}
}

// transposeQuarters transposes the words within each 128 bits of consecutive rows.
func (a algorithm) transposeQuarters(rows []string, spare *string) {
	if a.wordBytes == 8 {
		shuffleRows(rows, spare, 1, "VPUNPCKLQDQ", "VPUNPCKHQDQ")
		return
	}
	shuffleRows(rows, spare, 1, "VPUNPCKLDQ", "VPUNPCKHDQ")
	shuffleRows(rows, spare, 2, "VPUNPCKLQDQ", "VPUNPCKHQDQ")
	for index := 0; index < len(rows); index += 4 {
		rows[index+1], rows[index+2] = rows[index+2], rows[index+1]
	}
}

// transposeBlocks turns Z16 to Z31, which hold 64 bytes of one lane each, into registers with one word of all lanes.
func (a algorithm) transposeBlocks() []string {
	rows, spare := listRegisters(16, 16), "Z13"
	a.transposeQuarters(rows, &spare)
	for _, distance := range []int{16 / a.wordBytes, 32 / a.wordBytes} {
		shuffleRows(rows, &spare, distance, "VSHUFI64X2 $0x88,", "VSHUFI64X2 $0xdd,")
	}
	return rows
}

// storeDigests writes the state of each lane, in order, from the address in DX.
func (a algorithm) storeDigests() {
	rows, spare, wordCount := listRegisters(0, 8), "Z8", 16/a.wordBytes
	a.transposeQuarters(rows, &spare)
	for index, row := range rows {
		emit("VPSHUFB %s, %s, %[2]s", byteSwap, row)
		for quarter := range 4 {
			emit("VEXTRACTI32X4 $%d, %s, %d(DX)", quarter, row, (wordCount*quarter+index%wordCount)*8*a.wordBytes+16*(index/wordCount))
		}
	}
}

func (a algorithm) emitCompressLanes() {
	laneCount, blockBytes := 64/a.wordBytes, 16*a.wordBytes
	broadcast := func(value int, register string) { emit("MOVL $%d, AX; VPBROADCASTD AX, %s", value, register) }
	fmt.Printf("// func compressLanes%s(set *laneSet) (finishedLanes uint32)\nTEXT ·compressLanes%[1]s(SB), NOSPLIT, $128-12\n", a.name)
	emit("MOVQ set+0(FP), DI; LEAQ loadMasks<>+8(SB), R8; LEAQ padding<>+64(SB), R9; VBROADCASTI32X4 byteSwap%s<>(SB), %s", a.name, byteSwap)
	emit("// K2 has the lanes at their first block, and K3 those at their last.")
	emit("VMOVDQU32 laneSet_offsets(DI), Z0; VMOVDQU32 laneSet_lengths(DI), Z14; VPTESTNMD Z0, Z0, K2; VPSUBD Z0, Z14, Z1")
	broadcast(blockBytes-2*a.wordBytes, "Z2")
	emit("VPCMPD $1, Z2, Z1, K3")
	broadcast(blockBytes, "Z2")
	emit("VPADDD Z2, Z0, Z2; VMOVDQU32 Z2, laneSet_offsets(DI)")
	broadcast(64, "Z2")
	broadcast(-1, "Z3")
	for half := range blockBytes / 64 {
		emit("// Each lane loads 0 to 64 bytes and the padding byte, or has the count -1 if that byte came earlier.")
		emit("VPMINSD Z14, Z0, Z4; VMOVDQU32 Z4, 0(SP); VPMINSD Z2, Z1, Z4; VPMAXSD Z3, Z4, Z4; VMOVDQU32 Z4, 64(SP); VPADDD Z2, Z0, Z0; VPSUBD Z2, Z1, Z1")
		for lane := range laneCount {
			emit("LOAD_LANE(%d, Z%d)", lane, 16+half*laneCount+lane)
		}
	}
	words := a.transposeBlocks()
	if a.wordBytes == 8 {
		emit("VPMOVZXDQ Y14, Z14")
	}
	emit("VPSLL%s $3, Z14, K3, %s", a.suffix, words[15])
	for index := range 8 {
		emit("VMOVDQU64 laneSet_state+%d(DI), Z%d; VPBROADCAST%s initial%s<>+%d(SB), K2, Z%[2]d; VMOVDQU64 Z%[2]d, laneSet_state+%[1]d(DI)",
			64*index, index, a.suffix, a.name, index*a.wordBytes)
	}
	a.emitRounds("constants"+a.name, words)
	for index := range 8 {
		emit("VPADD%s laneSet_state+%d(DI), Z%d, Z%[3]d; VMOVDQU64 Z%[3]d, laneSet_state+%[2]d(DI)", a.suffix, 64*index, index)
	}
	emit("KMOVW K3, AX")
	emit("MOVL AX, finishedLanes+8(FP); TESTL AX, AX; JZ end; LEAQ laneSet_digests(DI), DX")
	a.storeDigests()
	fmt.Print("end:\n\tVZEROUPPER\n\tRET\n\n")
}

// listPaddingConstants returns the round constants plus the message schedule of the block that follows 64 bytes.
func listPaddingConstants() []uint64 {
	sigma := func(word uint32, counts [3]int) uint32 {
		return bits.RotateLeft32(word, -counts[0]) ^ bits.RotateLeft32(word, -counts[1]) ^ word>>counts[2]
	}
	words, constants := [64]uint32{0: 1 << 31, 15: 512}, sha256.listRootFractions(3, 64)
	for round := range words {
		if round >= 16 {
			words[round] = words[round-16] + sigma(words[round-15], sha256.smallSigma0) + words[round-7] + sigma(words[round-2], sha256.smallSigma1)
		}
		constants[round] = uint64(uint32(constants[round]) + words[round])
	}
	return constants
}

func emitHashPairs() {
	emitData("paddingConstants", 4, listPaddingConstants()...)
	fmt.Print("// func hashPairLanes(parents *[16][32]byte, children *[32][32]byte)\nTEXT ·hashPairLanes(SB), NOSPLIT, $0-16\n")
	emit("MOVQ parents+0(FP), DX; MOVQ children+8(FP), SI; VBROADCASTI32X4 byteSwap256<>(SB), %s", byteSwap)
	for lane := range 16 {
		emit("VMOVDQU64 %d(SI), Z%d; VPSHUFB %s, Z%[2]d, Z%[2]d", 64*lane, 16+lane, byteSwap)
	}
	words := sha256.transposeBlocks()
	for index := range 8 {
		emit("VPBROADCASTD initial256<>+%d(SB), Z%d", 4*index, index)
	}
	sha256.emitRounds("constants256", words)
	for index := range 8 {
		emit("VPADDD.BCST initial256<>+%d(SB), Z%d, Z%[2]d; VMOVDQA64 Z%[2]d, Z%d", 4*index, index, 16+index)
	}
	sha256.emitRounds("paddingConstants", nil)
	for index := range 8 {
		emit("VPADDD Z%d, Z%d, Z%[2]d", 16+index, index)
	}
	sha256.storeDigests()
	fmt.Print("\tVZEROUPPER\n\tRET\n")
}

// emitCompressTwo keeps the words FEBA and HGDC of message m in X(1+6m) and X(2+6m), and its schedule in the next four registers.
func emitCompressTwo() {
	fmt.Println()
	emitData("byteReversal", 8, 0x08090a0b0c0d0e0f, 0x0001020304050607)
	sha256.emitMacro("EXTEND(w0, w1, w2, w3)", "SHA256MSG1 w1, w0; MOVO w3, X13; PALIGNR $4, w2, X13; PADDD X13, w0; SHA256MSG2 w3, w0")
	sha256.emitMacro("FOUR_ROUNDS(first, second, words, constants)",
		"MOVOU constants, X0; PADDD words, X0; SHA256RNDS2 X0, first, second; PSHUFD $0x0e, X0, X0; SHA256RNDS2 X0, second, first")
	fmt.Print("// func compressTwo(firstState, secondState *[32]byte, first, second *byte, blockCount int)\n")
	fmt.Print("TEXT ·compressTwo(SB), NOSPLIT, $64-40\n\tMOVQ first+16(FP), R8\n\tMOVQ second+24(FP), R9\n\tMOVQ blockCount+32(FP), CX\n")
	emit("MOVQ firstState+0(FP), R10; MOVQ secondState+8(FP), R11; MOVOU byteReversal<>(SB), X14")
	for message := range 2 {
		emit("MOVOU (R%d), X0; MOVOU 16(R%[1]d), X%d; PSHUFB X14, X0; PSHUFB X14, X%[2]d; MOVO X%[2]d, X%d; PUNPCKHQDQ X0, X%[2]d; PUNPCKLQDQ X0, X%[3]d",
			10+message, 1+6*message, 2+6*message)
	}
	emit("MOVOU byteSwap256<>(SB), X14")
	fmt.Print("block:\n")
	state := []int{1, 2, 7, 8}
	for index, register := range state {
		emit("MOVOU X%d, %d(SP)", register, 16*index)
	}
	for group := range 16 {
		for message := range 2 {
			getWords := func(offset int) string { return fmt.Sprint("X", 3+6*message+(group+offset)%4) }
			prefix := fmt.Sprintf("EXTEND(%s, %s, %s, %s)", getWords(0), getWords(1), getWords(2), getWords(3))
			if group < 4 {
				prefix = fmt.Sprintf("MOVOU %d(R%d), %s; PSHUFB X14, %[3]s", 16*group, 8+message, getWords(0))
			}
			emit("%s; FOUR_ROUNDS(X%d, X%d, %s, constants256<>+%d(SB))", prefix, 1+6*message, 2+6*message, getWords(0), 16*group)
		}
	}
	for index, register := range state {
		emit("MOVOU %d(SP), X0; PADDD X0, X%d", 16*index, register)
	}
	emit("ADDQ $64, R8; ADDQ $64, R9; DECQ CX; JNZ block; MOVOU byteReversal<>(SB), X14")
	for message := range 2 {
		for half, instruction := range []string{"PUNPCKHQDQ", "PUNPCKLQDQ"} {
			emit("MOVO X%d, X0; %s X%d, X0; PSHUFB X14, X0; MOVOU X0, %d(R%d)", 2+6*message, instruction, 1+6*message, 16*half, 10+message)
		}
	}
	emit("RET")
}

// addShiftedSigma is addSigma for AVX2, which has no rotation. It uses Y8 and Y9.
func addShiftedSigma(counts [3]int, isLastRotated bool, source, target string) string {
	terms := []string{fmt.Sprintf("VPSRLQ $%d, %s, Y8", counts[2], source)}
	addTerm := func(instruction string, count int) {
		terms = append(terms, fmt.Sprintf("%s $%d, %s, Y9; VPXOR Y9, Y8, Y8", instruction, count, source))
	}
	for _, count := range counts[:2] {
		addTerm("VPSRLQ", count)
		addTerm("VPSLLQ", 64-count)
	}
	if isLastRotated {
		addTerm("VPSLLQ", 64-counts[2])
	}
	return fmt.Sprintf("%s; VPADDQ Y8, %s, %[2]s", strings.Join(terms, "; "), target)
}

// transposeFour transposes the words of the four registers from Y(first), through Y12 to Y15.
func transposeFour(first int) {
	for pair := range 2 {
		emit("VPUNPCKLQDQ Y%d, Y%d, Y%d; VPUNPCKHQDQ Y%[1]d, Y%[2]d, Y%[4]d", first+2*pair+1, first+2*pair, 12+2*pair, 13+2*pair)
	}
	for word := range 2 {
		emit("VPERM2I128 $0x20, Y%d, Y%d, Y%d; VPERM2I128 $0x31, Y%[1]d, Y%[2]d, Y%[4]d", 14+word, 12+word, first+word, first+word+2)
	}
}

// emitHashFour keeps the state in Y0 to Y7. The frame, aligned in DI, has the state before the block, and then the message schedule.
func emitHashFour() {
	a := sha512
	fmt.Println()
	a.emitMacro("SCHEDULE_FOUR(word)",
		"VMOVDQU (word-15*32)(DX), Y10; VMOVDQU (word-2*32)(DX), Y11; VMOVDQU (word-16*32)(DX), Y12; VPADDQ (word-7*32)(DX), Y12, Y12",
		addShiftedSigma(a.smallSigma0, false, "Y10", "Y12"), addShiftedSigma(a.smallSigma1, false, "Y11", "Y12"), "VMOVDQU Y12, (word)(DX)")
	a.emitMacro("ROUND_FOUR(a, b, c, d, e, f, g, h, round)",
		"VPBROADCASTQ (8*round)(AX), Y10; VPADDQ (32*round)(DX), Y10, Y10; VPADDQ Y10, h, h",
		"VPXOR g, f, Y10; VPAND e, Y10, Y10; VPXOR g, Y10, Y10; VPADDQ Y10, h, h",
		addShiftedSigma(a.bigSigma1, true, "e", "h"),
		"VPADDQ h, d, d",
		"VPOR c, b, Y10; VPAND c, b, Y11; VPAND a, Y10, Y10; VPOR Y11, Y10, Y10; VPADDQ Y10, h, h",
		addShiftedSigma(a.bigSigma0, true, "a", "h"))
	fmt.Print("// func hashFourPadded(digests *[4][64]byte, messages *[4]paddedMessage, blockCount int)\nTEXT ·hashFourPadded(SB), 0, $2848-24\n")
	emit("MOVQ messages+8(FP), SI; MOVQ blockCount+16(FP), CX; LEAQ 31(SP), DI; ANDQ $-32, DI")
	for index := range 8 {
		emit("VPBROADCASTQ initial512<>+%d(SB), Y%d", 8*index, index)
	}
	fmt.Print("block:\n")
	for index := range 8 {
		emit("VMOVDQU Y%d, %d(DI)", index, 32*index)
	}
	for quarter := range 4 {
		emit("VBROADCASTI128 byteSwap512<>(SB), Y12")
		for lane := range 4 {
			emit("VMOVDQU (%d*const_paddedMessageBytes+%d)(SI), Y%d; VPSHUFB Y12, Y%[3]d, Y%[3]d", lane, 32*quarter, 8+lane)
		}
		transposeFour(8)
		for word := range 4 {
			emit("VMOVDQU Y%d, %d(DI)", 8+word, 32*(8+4*quarter+word))
		}
	}
	emit("LEAQ constants512<>(SB), AX; LEAQ (8*32)(DI), DX")
	// Each pass runs 8 rounds. The first 8 passes also extend the schedule, which overlaps the latency of the rounds.
	for _, loop := range []struct {
		label     string
		passCount int
	}{{"scheduled", 8}, {"last", 2}} {
		fmt.Printf("\tMOVL $%d, BX\n%s:\n", loop.passCount, loop.label)
		state := strings.Fields("Y0 Y1 Y2 Y3 Y4 Y5 Y6 Y7")
		for round := range 8 {
			if emit("ROUND_FOUR(%s, %d)", strings.Join(state, ", "), round); loop.label == "scheduled" {
				emit("SCHEDULE_FOUR(%d)", 32*(16+round))
			}
			state = slices.Concat(state[7:], state[:7])
		}
		emit("ADDQ $(8*8), AX; ADDQ $(8*32), DX; DECL BX; JNZ %s", loop.label)
	}
	for index := range 8 {
		emit("VPADDQ %d(DI), Y%d, Y%[2]d", 32*index, index)
	}
	emit("ADDQ $128, SI; DECQ CX; JNZ block; MOVQ digests+0(FP), DX; VBROADCASTI128 byteSwap512<>(SB), Y8")
	for half := range 2 {
		transposeFour(4 * half)
		for lane := range 4 {
			emit("VPSHUFB Y8, Y%d, Y9; VMOVDQU Y9, %d(DX)", 4*half+lane, 64*lane+32*half)
		}
	}
	fmt.Print("\tVZEROUPPER\n\tRET\n")
}

func main() {
	fmt.Print("// Code generated by generate.go. DO NOT EDIT.\n\n#include \"go_asm.h\"\n#include \"textflag.h\"\n\n")
	loadMasks := []uint64{0}
	for byteCount := range 65 {
		loadMasks = append(loadMasks, uint64(1)<<byteCount-1)
	}
	emitData("loadMasks", 8, loadMasks...)
	emitData("padding", 8, (&[17]uint64{8: 0x80})[:]...)
	sha256.emitMacro("LOAD_LANE(lane, row)",
		"MOVQ (laneSet_messages+8*lane)(DI), SI; MOVL (4*lane)(SP), AX; MOVLQSX (64+4*lane)(SP), CX",
		"KMOVQ (R8)(CX*8), K1; VMOVDQU8.Z (SI)(AX*1), K1, row",
		"NEGQ CX; VPORQ (R9)(CX*1), row, row; VPSHUFB "+byteSwap+", row, row")
	for _, a := range []algorithm{sha256, sha512} {
		a.emitDefinitions()
		a.emitCompressLanes()
	}
	emitHashPairs()
	emitCompressTwo()
	emitHashFour()
}
