//go:build ignore

// This program prints accumulator_amd64.s: the formulas of portableAccumulator modulo 2^255-19, with ADX, AVX2 and AVX-512 IFMA.
package main

import (
	"fmt"
	"strings"
)

// value is the index of a field element in the accumulator, whose address is in DI.
type value int

const (
	x value = iota
	y
	z
	t
	e
	h
	g
	f
	plus
	minus
	scratch
)

// backend emits field operations. A target may be an operand. The formulas keep these rules, on which the limb bounds rest:
// a product is tightened before it is multiplied; only a product is subtracted; and only f has more than two terms, and
// is never the right factor.
type backend interface {
	multiply(target, left, right value)
	add(target, left, right value)
	subtract(target, left, right value)
	tighten(target value)
	// addAndSubtract sets g to left + right and f to left - right, or the reverse if the step is negated.
	addAndSubtract(left, right value)
	// loadEntry sets plus, minus and product to the values of the entry, with the first two exchanged if the step is negated.
	loadEntry(product value)
}

// emitAdditions runs the steps from SI, and counts them down in counter. Only another addition needs t, so the last one omits it.
func emitAdditions(b backend, counter string) {
	fmt.Print("step:\n")
	b.loadEntry(g)
	b.add(h, y, x)
	b.subtract(e, y, x)
	b.tighten(t)
	b.multiply(y, h, plus)
	b.multiply(x, e, minus)
	b.multiply(t, t, g)
	b.add(h, y, x)
	b.subtract(e, y, x)
	b.addAndSubtract(z, t)
	emitProducts(b)
	emit("DECQ %s; JZ end", counter)
	b.multiply(t, e, h)
	emit("ADDQ $step__size, SI; JMP step")
	fmt.Print("end:\n")
}

func emitDoubling(b backend) {
	b.add(e, y, y)
	b.add(f, z, z)
	for _, coordinate := range []value{x, y, z} {
		b.tighten(coordinate)
	}
	b.multiply(e, e, x)
	b.multiply(x, x, x)
	b.multiply(y, y, y)
	b.multiply(f, f, z)
	b.tighten(e)
	b.add(h, y, x)
	b.subtract(g, y, x)
	b.add(f, f, x)
	b.subtract(f, f, y)
	emitProducts(b)
	b.multiply(t, e, h)
}

func emitProducts(b backend) {
	b.multiply(y, g, h)
	b.multiply(x, f, e)
	b.multiply(z, f, g)
}

func emit(format string, arguments ...any) { fmt.Printf("\t"+format+"\n", arguments...) }

// emitMacro defines a macro whose lines are those that emitBody passes to its argument.
func emitMacro(header string, emitBody func(line func(format string, arguments ...any))) {
	var lines []string
	emitBody(func(format string, arguments ...any) { lines = append(lines, fmt.Sprintf(format, arguments...)) })
	fmt.Printf("#define %s \\\n\t%s\n\n", header, strings.Join(lines, "; \\\n\t"))
}

// adx holds a value in 4 words and reduces it modulo 2^256-38. Every operation accepts any words.
// R8 to R11 hold a result. SI is the step, and the frame has the lane and the count of remaining steps.
type adx struct{}

func (adx) emitDefinitions() {
	emitMacro("LOAD_WORDS(source)", func(line func(string, ...any)) {
		line("MOVQ (source+0)(DI), R8; MOVQ (source+8)(DI), R9; MOVQ (source+16)(DI), R10; MOVQ (source+24)(DI), R11")
	})
	emitMacro("STORE_WORDS(base, target)", func(line func(string, ...any)) {
		line("MOVQ R8, (target+0)(base); MOVQ R9, (target+8)(base); MOVQ R10, (target+16)(base); MOVQ R11, (target+24)(base)")
	})
	// A second carry leaves a value within 38 of the boundary, so correcting the lowest word carries no further.
	emitMacro("COMBINE_WORDS(first, next, left, right)", func(line func(string, ...any)) {
		line("LOAD_WORDS(left)")
		line("first (right+0)(DI), R8; next (right+8)(DI), R9; next (right+16)(DI), R10; next (right+24)(DI), R11")
		line("SBBQ AX, AX; ANDQ $38, AX; first AX, R8; next $0, R9; next $0, R10; next $0, R11")
		line("SBBQ AX, AX; ANDQ $38, AX; first AX, R8")
	})
	emitMacro("MULTIPLY_WORDS(target, left, right)", func(line func(string, ...any)) {
		word := func(index int) string { return fmt.Sprint("R", 8+index) }
		line("MOVQ (left+0)(DI), DX; MULXQ (right+0)(DI), R8, R9")
		for column, addition := range []string{"ADDQ", "ADCQ", "ADCQ"} {
			line("MULXQ (right+%d)(DI), AX, %s; %s AX, %s", 8*column+8, word(column+2), addition, word(column+1))
		}
		line("ADCQ $0, R12")
		for row := 1; row < 4; row++ {
			line("MOVQ (left+%d)(DI), DX; XORL CX, CX", 8*row)
			for column := range 3 {
				line("MULXQ (right+%d)(DI), AX, BX; ADCXQ AX, %s; ADOXQ BX, %s", 8*column, word(row+column), word(row+column+1))
			}
			line("MULXQ (right+24)(DI), AX, %s; ADCXQ AX, %s; ADOXQ CX, %[1]s; ADCXQ CX, %[1]s", word(row+4), word(row+3))
		}
		line("MOVL $38, DX; XORL CX, CX")
		for column := range 3 {
			line("MULXQ %s, AX, BX; ADCXQ AX, %s; ADOXQ BX, %s", word(column+4), word(column), word(column+1))
		}
		line("MULXQ R15, AX, BX; ADCXQ AX, R11; ADOXQ CX, BX; ADCXQ CX, BX")
		// Folding from bit 255 leaves room for the sum.
		line("SHLQ $1, R11, BX; BTRQ $63, R11; IMUL3Q $19, BX, BX; ADDQ BX, R8; ADCQ CX, R9; ADCQ CX, R10; ADCQ CX, R11")
		line("STORE_WORDS(DI, target)")
	})
}

func (adx) multiply(target, left, right value) {
	emit("MULTIPLY_WORDS(%d, %d, %d)", 32*target, 32*left, 32*right)
}

func (adx) add(target, left, right value) {
	emit("COMBINE_WORDS(ADDQ, ADCQ, %d, %d); STORE_WORDS(DI, %d)", 32*left, 32*right, 32*target)
}

func (adx) subtract(target, left, right value) {
	emit("COMBINE_WORDS(SUBQ, SBBQ, %d, %d); STORE_WORDS(DI, %d)", 32*left, 32*right, 32*target)
}

func (adx) tighten(value) {}

// loadSign sets CX to the size of a value if the step is negated, and to 0 if not.
func (adx) loadSign() {
	emit("MOVQ 0(SP), DX; SHRXQ DX, step_negatedLanes(SI), CX; ANDL $1, CX; SHLL $5, CX")
}

func (a adx) addAndSubtract(left, right value) {
	a.loadSign()
	emit("LEAQ (DI)(CX*1), BX; COMBINE_WORDS(ADDQ, ADCQ, %d, %d); STORE_WORDS(BX, %d)", 32*left, 32*right, 32*g)
	emit("XORL $32, CX; LEAQ (DI)(CX*1), BX; COMBINE_WORDS(SUBQ, SBBQ, %d, %d); STORE_WORDS(BX, %d)", 32*left, 32*right, 32*g)
}

func (a adx) loadEntry(product value) {
	a.loadSign()
	emit("MOVQ (const_prefetchDistance*step__size)(SI)(DX*8), AX; PREFETCHT0 (AX); PREFETCHT0 64(AX); MOVQ (SI)(DX*8), AX")
	copyValue := func(source string, target value) {
		emit("MOVUPS %s, X0; MOVUPS 16+%[1]s, X1; MOVUPS X0, %d(DI); MOVUPS X1, %d(DI)", source, 32*target, 32*target+16)
	}
	copyValue("0(AX)(CX*1)", plus)
	emit("XORL $32, CX")
	copyValue("0(AX)(CX*1)", minus)
	copyValue("64(AX)", product)
}

// avx2 holds a value in 10 limbs of 26 and 25 bits in turn. A limb of a product is at most 1.01 times that range, and one of a
// difference 3.01 times. So 19 times a limb of a right factor fits 32 bits, and a sum of products 63.
// Y13 to Y15 hold the masks of the even and the odd limbs, and 19. SI is the step, and DX the first lane.
type avx2 struct{}

func getLimbWidth(limb int) int { return 26 - limb%2 }

func (avx2) getLimb(source value, limb int) string {
	return fmt.Sprintf("%d(DI)", 320*int(source)+32*limb)
}

// getBias returns the register in which LOAD_BIASES leaves limb of twice the modulus.
func (avx2) getBias(limb int) int { return 10 + min(limb, 2-limb%2) }

func (avx2) emitDefinitions() {
	broadcast := func(line func(string, ...any), first int, constants ...int) {
		for index, constant := range constants {
			line("MOVL $%#x, AX; VMOVQ AX, X%d; VPBROADCASTQ X%[2]d, Y%[2]d", constant, first+index)
		}
	}
	emitMacro("LOAD_MASKS", func(line func(string, ...any)) { broadcast(line, 13, 1<<26-1, 1<<25-1, 19) })
	// Twice the modulus has the limbs 2 * (2^26 - 19), and then twice each mask.
	emitMacro("LOAD_BIASES", func(line func(string, ...any)) {
		line("VPADDQ Y13, Y13, Y12; VPADDQ Y14, Y14, Y11; VPSUBQ Y15, Y13, Y10; VPCMPEQQ Y9, Y9, Y9; VPSUBQ Y9, Y10, Y10; VPADDQ Y10, Y10, Y10")
	})
	emitMacro("MULTIPLY_HALF_LIMBS(target, left, right)", func(line func(string, ...any)) {
		for limb := 1; limb < 10; limb++ {
			line("VPMULUDQ (right+%d)(DI), Y15, Y12; VMOVDQU Y12, %s", 32*limb, avx2{}.getLimb(scratch, limb))
		}
		for row := range 10 {
			line("VMOVDQU (left+%d)(DI), Y10", 32*row)
			if row%2 == 1 {
				line("VPADDQ Y10, Y10, Y11") // The product of two odd limbs has twice the weight of its target.
			}
			var products []string
			for column := range 10 {
				factor, register, limb := fmt.Sprintf("(right+%d)(DI)", 32*column), 10+row%2*(column%2), (row+column)%10
				if row+column >= 10 {
					factor = avx2{}.getLimb(scratch, column)
				}
				if row == 0 {
					products = append(products, fmt.Sprintf("VPMULUDQ %s, Y10, Y%d", factor, limb))
				} else {
					products = append(products, fmt.Sprintf("VPMULUDQ %s, Y%d, Y12; VPADDQ Y12, Y%d, Y%[3]d", factor, register, limb))
				}
			}
			line("%s", strings.Join(products, "; "))
		}
		for _, limb := range []int{0, 4, 1, 5, 2, 6, 3, 7, 4, 8, 9, 0} {
			line("VPSRLQ $%d, Y%d, Y12; VPAND Y%d, Y%[2]d, Y%[2]d; VPADDQ Y12, Y%[4]d, Y%[4]d", getLimbWidth(limb), limb, 13+limb%2, (limb+1)%10)
			if limb == 9 { // 2^255 is 19 = 1 + 2 + 16.
				line("VPSLLQ $4, Y12, Y11; VPADDQ Y12, Y12, Y12; VPADDQ Y11, Y0, Y0; VPADDQ Y12, Y0, Y0")
			}
		}
		for limb := range 10 {
			line("VMOVDQU Y%d, (target+%d)(DI)", limb, 32*limb)
		}
	})
}

func (avx2) multiply(target, left, right value) {
	emit("MULTIPLY_HALF_LIMBS(%d, %d, %d)", 320*target, 320*left, 320*right)
}

func (a avx2) add(target, left, right value) {
	for limb := range 10 {
		emit("VMOVDQU %s, Y0; VPADDQ %s, Y0, Y0; VMOVDQU Y0, %s", a.getLimb(left, limb), a.getLimb(right, limb), a.getLimb(target, limb))
	}
}

func (a avx2) subtract(target, left, right value) {
	emit("LOAD_BIASES")
	for limb := range 10 {
		emit("VPADDQ %s, Y%d, Y0; VPSUBQ %s, Y0, Y0; VMOVDQU Y0, %s", a.getLimb(left, limb), a.getBias(limb), a.getLimb(right, limb), a.getLimb(target, limb))
	}
}

func (avx2) tighten(value) {}

func (a avx2) addAndSubtract(left, right value) {
	// Y8 is -1 in the negated lanes. There, right becomes its complement plus 1 plus the bias, which Y5 to Y7 hold.
	emit("LOAD_BIASES; VPBROADCASTQ step_negatedLanes(SI), Y8; VMOVQ DX, X0; VPSRLQ X0, Y8, Y8")
	emit("VMOVDQU laneBits<>(SB), Y0; VPAND Y0, Y8, Y8; VPCMPEQQ Y0, Y8, Y8")
	for bias := 10; bias <= 12; bias++ {
		emit("VPSUBQ Y8, Y%d, Y%d; VPAND Y8, Y%[2]d, Y%[2]d", bias, bias-5)
	}
	for limb := range 10 {
		emit("VPXOR %s, Y8, Y0; VPADDQ Y%d, Y0, Y0; VMOVDQU %s, Y1; VPADDQ Y0, Y1, Y2; VMOVDQU Y2, %s; VPADDQ Y%d, Y1, Y1; VPSUBQ Y0, Y1, Y1; VMOVDQU Y1, %s",
			a.getLimb(right, limb), a.getBias(limb)-5, a.getLimb(left, limb), a.getLimb(g, limb), a.getBias(limb), a.getLimb(f, limb))
	}
}

func (a avx2) loadEntry(product value) {
	emit("MOVQ DX, CX; MOVQ step_negatedLanes(SI), R15; SHRQ CX, R15")
	for lane := range 4 { // R8 to R11 point to the entries, and the offsets of their values are in the registers of offsets.
		emit("MOVQ %d(SI)(DX*8), R%d; MOVQ (const_prefetchDistance*step__size+%[1]d)(SI)(DX*8), AX; PREFETCHT0 (AX); PREFETCHT0 64(AX)", 8*lane, 8+lane)
	}
	offsets := []string{"CX", "R12", "R13", "R14"}
	for lane, offset := range offsets {
		emit("MOVL R15, %s; SHLL $%d, %[1]s; ANDL $32, %[1]s", offset, 5-lane)
	}
	for _, target := range []value{plus, minus, product} {
		getAddress := func(lane, half int) string {
			if target == product {
				return fmt.Sprintf("%d(R%d)", 64+16*half, 8+lane)
			}
			return fmt.Sprintf("%d(R%d)(%s*1)", 16*half, 8+lane, offsets[lane])
		}
		if target == minus {
			emit("XORL $32, %s", strings.Join(offsets, "; XORL $32, "))
		}
		for half := range 2 { // This leaves word w of all lanes in register w.
			emit("VMOVDQU %s, X4; VINSERTI128 $1, %s, Y4, Y4; VMOVDQU %s, X5; VINSERTI128 $1, %s, Y5, Y5; VPUNPCKLQDQ Y5, Y4, Y%d; VPUNPCKHQDQ Y5, Y4, Y%d",
				getAddress(0, half), getAddress(2, half), getAddress(1, half), getAddress(3, half), 2*half, 2*half+1)
		}
		for limb, bit := 0, 0; limb < 10; limb, bit = limb+1, bit+getLimbWidth(limb) {
			line := fmt.Sprintf("VPSRLQ $%d, Y%d, Y4", bit%64, bit/64)
			if bit%64+getLimbWidth(limb) > 64 {
				line += fmt.Sprintf("; VPSLLQ $%d, Y%d, Y5; VPOR Y5, Y4, Y4", 64-bit%64, bit/64+1)
			}
			emit("%s; VPAND Y%d, Y4, Y4; VMOVDQU Y4, %s", line, 13+limb%2, a.getLimb(target, limb))
		}
	}
}

// ifma holds a value in 5 limbs of radix 2^51. A limb of a sum or a tightened value is below 2^52, which is all that an
// IFMA instruction reads. One of a product is below 267 * 2^52: the lowest has one term of 52 bits, and 19 times 14 of them.
// Z28 to Z31 hold the limb mask, 19, and the lowest and the other limbs of 1,024 times the modulus, which exceed a product's.
// SI is the step, and K1 has its negated lanes.
type ifma struct{}

func (ifma) emitDefinitions() {
	emitMacro("LOAD_CONSTANTS", func(line func(string, ...any)) {
		for index, constant := range []uint64{1<<51 - 1, 19, (1<<51 - 19) << 10, (1<<51 - 1) << 10} {
			line("MOVQ $%#x, AX; VPBROADCASTQ AX, Z%d", constant, 28+index)
		}
	})
	emitMacro("MULTIPLY_LIMBS(target, left, right)", func(line func(string, ...any)) {
		for limb := range 5 {
			line("VMOVDQU64 (left+%d)(DI), Z%d; VMOVDQU64 (right+%[1]d)(DI), Z%[3]d", 64*limb, 10+limb, 15+limb)
			line("VPXOR X%d, X%[1]d, X%[1]d; VPXOR X%d, X%[2]d, X%[2]d", limb, 5+limb)
		}
		addProducts := func(instruction string, offset int) {
			for row := range 5 {
				var products []string
				for column := range 5 {
					products = append(products, fmt.Sprintf("%s Z%d, Z%d, Z%d", instruction, 10+row, 15+column, row+column+offset))
				}
				line("%s", strings.Join(products, "; "))
			}
		}
		addProducts("VPMADD52HUQ", 1)
		for limb := 1; limb < 10; limb++ { // A high half has the weight 2^52, which is twice that of the next limb.
			line("VPADDQ Z%d, Z%[1]d, Z%[1]d", limb)
		}
		addProducts("VPMADD52LUQ", 0)
		for limb := range 5 { // 2^255 is 19 = 1 + 2 + 16.
			line("VPADDQ Z%[2]d, Z%[1]d, Z%[1]d; VPSLLQ $4, Z%[2]d, Z20; VPADDQ Z%[2]d, Z%[2]d, Z%[2]d; VPADDQ Z%[2]d, Z%[1]d, Z%[1]d; VPADDQ Z20, Z%[1]d, Z%[1]d", limb, 5+limb)
			line("VMOVDQU64 Z%d, (target+%d)(DI)", limb, 64*limb)
		}
	})
	// A carry is below 2^13, so each limb ends below 2^51 + 2^18.
	emitMacro("CARRY_LIMBS(a, b, c, d, e)", func(line func(string, ...any)) {
		for limb, name := range "abcde" {
			line("VPSRLQ $51, %c, Z%d; VPANDQ Z28, %[1]c, %[1]c", name, 20+limb)
		}
		line("VPADDQ Z20, b, b; VPADDQ Z21, c, c; VPADDQ Z22, d, d; VPADDQ Z23, e, e; VPMADD52LUQ Z29, Z24, a")
	})
}

func (ifma) getLimb(source value, limb int) string {
	return fmt.Sprintf("%d(DI)", 320*int(source)+64*limb)
}

// combineLimbs leaves the tight result of instruction, or left without one, in the registers from first.
func (i ifma) combineLimbs(first int, instruction string, left, right value) {
	for limb := range 5 {
		line := fmt.Sprintf("VMOVDQU64 %s, Z%d", i.getLimb(left, limb), first+limb)
		if instruction == "VPSUBQ" {
			line += fmt.Sprintf("; VPADDQ Z%d, Z%d, Z%[2]d", 30+min(limb, 1), first+limb)
		}
		if instruction != "" {
			line += fmt.Sprintf("; %s %s, Z%d, Z%[3]d", instruction, i.getLimb(right, limb), first+limb)
		}
		emit("%s", line)
	}
	emit("CARRY_LIMBS(Z%d, Z%d, Z%d, Z%d, Z%d)", first, first+1, first+2, first+3, first+4)
}

func (i ifma) storeCombination(target value, instruction string, left, right value) {
	i.combineLimbs(0, instruction, left, right)
	for limb := range 5 {
		emit("VMOVDQU64 Z%d, %s", limb, i.getLimb(target, limb))
	}
}

func (ifma) multiply(target, left, right value) {
	emit("MULTIPLY_LIMBS(%d, %d, %d)", 320*target, 320*left, 320*right)
}

func (i ifma) add(target, left, right value)      { i.storeCombination(target, "VPADDQ", left, right) }
func (i ifma) subtract(target, left, right value) { i.storeCombination(target, "VPSUBQ", left, right) }
func (i ifma) tighten(target value)               { i.storeCombination(target, "", target, target) }

func (i ifma) addAndSubtract(left, right value) {
	i.combineLimbs(0, "VPADDQ", left, right)
	i.combineLimbs(5, "VPSUBQ", left, right)
	for limb := range 5 {
		emit("VPBLENDMQ Z%d, Z%d, K1, Z10; VPBLENDMQ Z%[2]d, Z%[1]d, K1, Z11; VMOVDQU64 Z10, %[3]s; VMOVDQU64 Z11, %[4]s",
			5+limb, limb, i.getLimb(g, limb), i.getLimb(f, limb))
	}
}

func (i ifma) loadEntry(product value) {
	emit("KMOVW step_negatedLanes(SI), K1")
	for lane := range 8 {
		emit("MOVQ %d(SI), R%d; MOVQ (const_prefetchDistance*step__size+%[1]d)(SI), AX; PREFETCHT0 (AX); PREFETCHT0 64(AX)", 8*lane, 8+lane)
	}
	for index := range 3 { // This leaves word w of value index, for all lanes, in register 4*index + w.
		for row, lane := range []int{0, 1, 4, 5} {
			emit("VMOVDQU64 %d(R%d), Y%d; VINSERTI64X4 $1, %[1]d(R%[4]d), Z%[3]d, Z%[3]d", 32*index, 8+lane, 12+row, 10+lane)
		}
		for word, instruction := range []string{"VPUNPCKLQDQ", "VPUNPCKHQDQ"} {
			emit("%s Z13, Z12, Z16; %[1]s Z15, Z14, Z17; VSHUFI64X2 $0x88, Z17, Z16, Z%d; VSHUFI64X2 $0xdd, Z17, Z16, Z%d",
				instruction, 4*index+word, 4*index+word+2)
		}
	}
	for word := range 4 {
		emit("VPBLENDMQ Z%d, Z%d, K1, Z%d; VPBLENDMQ Z%[2]d, Z%[1]d, K1, Z%[1]d", 4+word, word, 12+word)
	}
	for index, target := range []value{minus, product, plus} {
		first := 4 + 4*index
		emit("VPANDQ Z28, Z%d, Z16; VMOVDQU64 Z16, %s", first, i.getLimb(target, 0))
		for limb := 1; limb < 4; limb++ { // 0xa8 is (first | second) & third.
			emit("VPSRLQ $%d, Z%d, Z16; VPSLLQ $%d, Z%d, Z17; VPTERNLOGQ $0xa8, Z28, Z17, Z16; VMOVDQU64 Z16, %s",
				64-13*limb, first+limb-1, 13*limb, first+limb, i.getLimb(target, limb))
		}
		emit("VPSRLQ $12, Z%d, Z16; VMOVDQU64 Z16, %s", first+3, i.getLimb(target, 4))
	}
}

func main() {
	fmt.Print("// Code generated by generate.go. DO NOT EDIT.\n\n#include \"go_asm.h\"\n#include \"textflag.h\"\n\n")
	adx{}.emitDefinitions()
	avx2{}.emitDefinitions()
	ifma{}.emitDefinitions()
	for lane := range 4 {
		fmt.Printf("DATA laneBits<>+%d(SB)/8, $%d\n", 8*lane, 1<<lane)
	}
	fmt.Print("GLOBL laneBits<>(SB), RODATA|NOPTR, $32\n\n")

	fmt.Print("TEXT ·addEntriesADX(SB), NOSPLIT, $16-40\n\tMOVQ sum+0(FP), DI\n\tMOVQ steps_base+8(FP), SI\n\tMOVQ lane+32(FP), AX\n")
	fmt.Print("\tMOVQ AX, 0(SP)\n\tMOVQ steps_len+16(FP), AX\n\tMOVQ AX, 8(SP)\n")
	emitAdditions(adx{}, "8(SP)")
	fmt.Print("\tRET\n\n")

	fmt.Print("TEXT ·doublePointADX(SB), NOSPLIT, $0-8\n\tMOVQ sum+0(FP), DI\n")
	emitDoubling(adx{})
	fmt.Print("\tRET\n\n")

	fmt.Print("TEXT ·addEntriesAVX2(SB), NOSPLIT, $0-40\n\tMOVQ sum+0(FP), DI\n\tMOVQ steps_base+8(FP), SI\n\tMOVQ firstLane+32(FP), DX\n")
	fmt.Print("\tMOVQ steps_len+16(FP), BX\n\tLOAD_MASKS\n")
	emitAdditions(avx2{}, "BX")
	fmt.Print("\tVZEROUPPER\n\tRET\n\n")

	fmt.Print("TEXT ·doublePointAVX2(SB), NOSPLIT, $0-8\n\tMOVQ sum+0(FP), DI\n\tLOAD_MASKS\n")
	emitDoubling(avx2{})
	fmt.Print("\tVZEROUPPER\n\tRET\n\n")

	fmt.Print("TEXT ·addEntriesIFMA(SB), NOSPLIT, $0-32\n\tMOVQ sum+0(FP), DI\n\tMOVQ steps_base+8(FP), SI\n")
	fmt.Print("\tMOVQ steps_len+16(FP), CX\n\tLOAD_CONSTANTS\n")
	emitAdditions(ifma{}, "CX")
	fmt.Print("\tVZEROUPPER\n\tRET\n\n")

	fmt.Print("TEXT ·doublePointIFMA(SB), NOSPLIT, $0-8\n\tMOVQ sum+0(FP), DI\n\tLOAD_CONSTANTS\n")
	emitDoubling(ifma{})
	fmt.Print("\tVZEROUPPER\n\tRET\n")
}
