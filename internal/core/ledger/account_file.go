package ledger

import (
	"bufio"
	"cmp"
	"crypto/sha256"
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"math"
	"slices"

	"github.com/zuvaro-exchange-union/zuvaro/crypto"
	"github.com/zuvaro-exchange-union/zuvaro/internal/base/codec"
	"github.com/zuvaro-exchange-union/zuvaro/types"
)

const (
	accountsFileVersion = 1
	// thresholdsFileVersion marks a file whose header ends with the approval thresholds of each firm.
	thresholdsFileVersion = 2
	// payeesFileVersion marks one in which each firm's BIC and default accounts follow its thresholds.
	payeesFileVersion = 3
	// accountRecordSize is the stored size of id, balance, firm, asset index and closed flag.
	accountRecordSize = 8 + 8 + 2 + 2 + 1
	// MaxAssets bounds the assets of a ledger.
	MaxAssets = math.MaxUint16
)

// accountsFile is the content of the accounts file. Its records index its own list of assets.
type accountsFile struct {
	saltSeed crypto.Seed
	assets   []Asset
	records  []accountRecord
	// firms is indexed by types.FirmID, and has only the thresholds and the payee fields.
	firms []Firm
}

// WriteAccountsFile writes the opening accounts, in any order, and returns the file's SHA-256 for
// Genesis.AccountsHash. saltSeed must be unknown outside the nodes: it salts every Merkle leaf.
func WriteAccountsFile(writer io.Writer, accounts []types.Account, saltSeed crypto.Seed) (types.Hash, error) {
	return WriteAccountsFileWithFirms(writer, accounts, saltSeed, nil)
}

// WriteAccountsFileWithFirms is WriteAccountsFile for a chain that starts with the approval thresholds, BICs and default accounts of firms.
func WriteAccountsFileWithFirms(writer io.Writer, accounts []types.Account, saltSeed crypto.Seed, firms []Firm) (types.Hash, error) {
	var assets []types.Asset
	records, assetIndexes := make([]accountRecord, len(accounts)), map[types.Asset]uint16{}
	accounts = slices.Clone(accounts)
	slices.SortFunc(accounts, func(left, right types.Account) int { return cmp.Compare(left.ID, right.ID) })
	for index, account := range accounts {
		if index > 0 && accounts[index-1].ID == account.ID {
			return types.Hash{}, fmt.Errorf("account %d is listed twice", account.ID)
		}
		if _, isKnown := assetIndexes[account.Asset]; !isKnown {
			if err := account.Asset.Validate(); err != nil {
				return types.Hash{}, fmt.Errorf("account %d: %w", account.ID, err)
			}
			assetIndexes[account.Asset], assets = uint16(len(assets)), append(assets, account.Asset)
		}
		records[index] = accountRecord{id: account.ID, balance: account.Balance, firm: account.Firm, assetIndex: assetIndexes[account.Asset], isClosed: account.IsClosed}
	}
	if len(records) > MaxAccounts || len(assets) > MaxAssets {
		return types.Hash{}, fmt.Errorf("%d accounts of %d assets exceed the limits %d and %d", len(records), len(assets), MaxAccounts, MaxAssets)
	}
	if err := checkPayees(firms, accounts); err != nil {
		return types.Hash{}, err
	}
	header := binary.AppendUvarint(append([]byte{accountsFileVersion}, saltSeed[:]...), uint64(len(assets)))
	for _, asset := range assets {
		header = asset.AppendTo(header)
	}
	if version := selectFileVersion(firms); version > accountsFileVersion {
		header[0] = version
		header = codec.AppendList(header, firms, func(firm *Firm, buffer []byte) []byte {
			if buffer = codec.AppendList(buffer, firm.Thresholds, (*ApprovalThreshold).appendTo); version == payeesFileVersion {
				return firm.appendPayeeFields(buffer)
			}
			return buffer
		})
	}
	hasher := sha256.New()
	output := bufio.NewWriter(io.MultiWriter(writer, hasher))
	WriteSection(output, header)
	writeRecords(output, len(records), func(index int) accountRecord { return records[index] })
	if err := output.Flush(); err != nil {
		return types.Hash{}, fmt.Errorf("write accounts file: %w", err)
	}
	return types.Hash(hasher.Sum(nil)), nil
}

// selectFileVersion returns the lowest version that holds the fields of firms.
func selectFileVersion(firms []Firm) (version byte) {
	version = accountsFileVersion
	for index := range firms {
		if firms[index].hasPayeeFields() {
			return payeesFileVersion
		} else if len(firms[index].Thresholds) > 0 {
			version = thresholdsFileVersion
		}
	}
	return version
}

// ReadAccountsFile returns what WriteAccountsFile wrote, in ascending order of id.
func ReadAccountsFile(reader io.Reader) ([]types.Account, crypto.Seed, error) {
	file, _, err := readAccountsFile(reader)
	if err != nil {
		return nil, crypto.Seed{}, err
	}
	return file.listAccounts(), file.saltSeed, nil
}

func (f *accountsFile) listAccounts() []types.Account {
	return listAccounts(len(f.records), func(index int) accountRecord { return f.records[index] }, f.assets)
}

func listAccounts(count int, getRecord func(index int) accountRecord, assets []Asset) []types.Account {
	accounts := make([]types.Account, count)
	for index := range accounts {
		record := getRecord(index)
		accounts[index] = record.toAccount(assets, orderedIndex{})
	}
	return accounts
}

func readAccountsFile(reader io.Reader) (*accountsFile, types.Hash, error) {
	hasher := sha256.New()
	reader = io.TeeReader(reader, hasher)
	file, err := DecodeSection(reader, func(header *codec.Reader) *accountsFile {
		file := new(accountsFile)
		version := header.ReadUint8()
		if version < accountsFileVersion || version > payeesFileVersion {
			header.Fail("accounts file has version %d, expected %d to %d", version, accountsFileVersion, payeesFileVersion)
		}
		header.ReadInto(file.saltSeed[:])
		file.assets = codec.ReadList(header, MaxAssets, func(header *codec.Reader) Asset { return Asset{Asset: types.ReadAsset(header)} })
		if version >= thresholdsFileVersion {
			file.firms = codec.ReadList(header, maxFirms, func(header *codec.Reader) (firm Firm) {
				if firm.Thresholds = codec.ReadList(header, MaxAssets, readApprovalThreshold); version == payeesFileVersion {
					firm.readPayeeFields(header)
				}
				return firm
			})
		}
		return file
	})
	if err == nil {
		file.records, err = readRecords(reader, len(file.assets))
	}
	if err == nil {
		err = ExpectEnd(reader)
	}
	if err == nil && selectFileVersion(file.firms) == payeesFileVersion {
		err = checkPayees(file.firms, file.listAccounts())
	}
	if err != nil {
		return nil, types.Hash{}, fmt.Errorf("read accounts file: %w", err)
	}
	return file, types.Hash(hasher.Sum(nil)), nil
}

// writeRecords writes a count and the records. The caller's Flush reports errors.
func writeRecords(writer *bufio.Writer, count int, getRecord func(index int) accountRecord) {
	writeLength(writer, count)
	buffer := make([]byte, 0, accountRecordSize)
	for index := range count {
		record := getRecord(index)
		buffer = binary.BigEndian.AppendUint64(binary.BigEndian.AppendUint64(buffer[:0], uint64(record.id)), uint64(record.balance))
		buffer = binary.BigEndian.AppendUint16(binary.BigEndian.AppendUint16(buffer, uint16(record.firm)), record.assetIndex)
		_, _ = writer.Write(codec.AppendBool(buffer, record.isClosed))
	}
}

// readRecords reads what writeRecords wrote. Its memory grows with the bytes that really arrive.
func readRecords(reader io.Reader, assetCount int) ([]accountRecord, error) {
	const runLength, initialCapacity = 4096, 1 << 21
	count, err := readLength(reader)
	if err != nil {
		return nil, err
	}
	if count > MaxAccounts {
		return nil, fmt.Errorf("%w: %d accounts exceed the limit %d", types.ErrMalformed, count, MaxAccounts)
	}
	var records []accountRecord
	buffer := make([]byte, min(count, runLength)*accountRecordSize)
	for len(records) < count {
		run := buffer[:min(count-len(records), runLength)*accountRecordSize]
		if err := readFull(reader, run); err != nil {
			return nil, err
		}
		if len(records) == cap(records) {
			capacity := min(count+count/64, max(8*len(records), initialCapacity))
			records = append(make([]accountRecord, 0, capacity), records...)
		}
		for ; len(run) > 0; run = run[accountRecordSize:] {
			record := accountRecord{
				id: types.AccountID(binary.BigEndian.Uint64(run)), balance: types.Amount(binary.BigEndian.Uint64(run[8:])),
				firm: types.FirmID(binary.BigEndian.Uint16(run[16:])), assetIndex: binary.BigEndian.Uint16(run[18:]), isClosed: run[20] == 1,
			}
			if int(record.assetIndex) >= assetCount || record.balance > types.MaxAmount || run[20] > 1 {
				return nil, fmt.Errorf("%w: account %d has an unknown asset, a balance above 2^63-1 or invalid flags", types.ErrMalformed, record.id)
			}
			records = append(records, record)
		}
	}
	return records, nil
}

// bindToGenesis translates the file's asset indexes to those of directory, adds the balances to
// the supplies, and sets the firms' fields.
func (f *accountsFile) bindToGenesis(directory *Directory) error {
	if len(f.firms) > len(directory.Firms) {
		return fmt.Errorf("the accounts file has thresholds of %d firms, and the genesis has %d firms", len(f.firms), len(directory.Firms))
	}
	if selectFileVersion(f.firms) == payeesFileVersion && directory.Protocol < types.Protocol4 {
		return errors.New("the accounts file has BICs or default accounts, which need a genesis of version 4")
	}
	for index := range f.firms {
		firm, inherited := &directory.Firms[index], &f.firms[index]
		firm.Thresholds, firm.BIC, firm.DefaultAccounts = inherited.Thresholds, inherited.BIC, inherited.DefaultAccounts
	}
	assetIndexes := make([]uint16, len(f.assets))
	for fileIndex, asset := range f.assets {
		index, isKnown := directory.findAsset(asset.Asset)
		if !isKnown {
			return fmt.Errorf("asset %s of the accounts file is not in the genesis", asset.Asset)
		}
		assetIndexes[fileIndex] = uint16(index)
	}
	for index := range f.records {
		record := &f.records[index]
		record.assetIndex = assetIndexes[record.assetIndex]
		if err := directory.Assets[record.assetIndex].addSupply(record.balance); err != nil {
			return err
		}
		if record.isClosed && record.balance > 0 {
			return errors.New("a closed account has a balance")
		}
	}
	return nil
}
