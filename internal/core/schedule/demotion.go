package schedule

import (
	"cmp"
	"encoding/binary"
	"fmt"
	"math"
	"slices"

	"github.com/zuvaro-exchange-union/zuvaro/internal/base/codec"
	"github.com/zuvaro-exchange-union/zuvaro/types"
)

// See journal/demotion.md.
const (
	// firstPenaltyHeights is the length of a firm's first demotion. It doubles with each level.
	firstPenaltyHeights = 128
	maxPenaltyLevel     = 7
	// penaltyDecayHeights is the time after a demotion in which the level falls by one.
	penaltyDecayHeights = 4096
	// maxComplaintAge is the number of heights for which a block may carry a complaint. It outlasts a run of faulty proposers.
	maxComplaintAge = 64
)

// Penalty is the record of a firm whose proposers have wasted turns.
type Penalty struct {
	Firm string
	// EndHeight is the first height at which the firm is no longer demoted.
	EndHeight types.Height

	level uint8
	// complaintHeight is that of the last complaint, so that none counts twice.
	complaintHeight types.Height
}

func (p *Penalty) getLevel(height types.Height) int {
	return int(p.level) - int((max(height, p.EndHeight)-p.EndHeight)/penaltyDecayHeights)
}

// Penalties holds the firms whose level has not decayed to zero, highest level first. It is immutable.
type Penalties []Penalty

// AppendTo appends the canonical encoding.
func (p Penalties) AppendTo(buffer []byte) []byte {
	return codec.AppendList(buffer, p, func(penalty *Penalty, buffer []byte) []byte {
		buffer = binary.BigEndian.AppendUint64(append(codec.AppendBytes(buffer, penalty.Firm), penalty.level), uint64(penalty.EndHeight))
		return binary.BigEndian.AppendUint64(buffer, uint64(penalty.complaintHeight))
	})
}

// ReadPenalties reads penalties.
func ReadPenalties(reader *codec.Reader) Penalties {
	return codec.ReadList(reader, math.MaxUint16, func(reader *codec.Reader) Penalty {
		return Penalty{
			Firm: string(reader.ReadBytes(types.MaxNameLength)), level: reader.ReadUint8(),
			EndHeight: types.ReadHeight(reader), complaintHeight: types.ReadHeight(reader),
		}
	})
}

func (p Penalties) findFirm(firm string) int {
	return slices.IndexFunc(p, func(penalty Penalty) bool { return penalty.Firm == firm })
}

// CheckComplaint reports why the block of this height cannot carry complaint. It checks no signature.
func (v *View) CheckComplaint(complaint *types.Complaint) error {
	if height := v.GetHeight(); complaint.Height > height || complaint.Height+maxComplaintAge < height {
		return fmt.Errorf("complaint of height %d is not within %d heights below height %d", complaint.Height, maxComplaintAge, height)
	}
	if index := v.Penalties.findFirm(complaint.Firm); index >= 0 && complaint.Height <= v.Penalties[index].complaintHeight {
		return fmt.Errorf("complaint of height %d against %q is not after the last one", complaint.Height, complaint.Firm)
	}
	if !slices.ContainsFunc(v.Validators.GetValidators(), func(validator types.Validator) bool { return validator.Firm == complaint.Firm }) {
		return fmt.Errorf("complaint names %q, which has no validator", complaint.Firm)
	}
	return nil
}

// GetPenaltiesAfter returns the Penalties of the view that follows block, which is a valid block of this view's height.
func (v *View) GetPenaltiesAfter(block *types.Block) Penalties {
	height := v.GetHeight() + 1
	penalties := slices.DeleteFunc(slices.Clone(v.Penalties), func(penalty Penalty) bool { return penalty.getLevel(height) <= 0 })
	for _, complaint := range block.Report.GetComplaints() {
		level := 1
		if index := penalties.findFirm(complaint.Firm); index >= 0 {
			level = min(penalties[index].getLevel(height)+1, maxPenaltyLevel)
			penalties = slices.Delete(penalties, index, index+1)
		}
		penalties = append(penalties, Penalty{
			Firm: complaint.Firm, EndHeight: height + firstPenaltyHeights<<(level-1), level: uint8(level), complaintHeight: complaint.Height,
		})
	}
	slices.SortStableFunc(penalties, func(left, right Penalty) int { return cmp.Compare(right.level, left.level) })
	return penalties
}

// SelectDemoted returns the validators of the firms that serve a penalty, as far as they and the absent ones stay
// under a third of the power. It returns nil if there is none.
func (v *View) SelectDemoted() (demoted types.Bitmap) {
	passedOverPower := v.Validators.SumPower(v.Absent)
	for _, penalty := range v.Penalties {
		for index := 0; v.GetHeight() < penalty.EndHeight && index < v.Validators.GetCount(); index++ {
			validator := v.Validators.GetValidator(index)
			if validator.Firm != penalty.Firm || v.Absent.Contains(index) || 3*(passedOverPower+validator.Power) >= v.Validators.GetTotalPower() {
				continue
			}
			if demoted == nil {
				demoted = types.NewBitmap(v.Validators.GetCount())
			}
			demoted.Add(index)
			passedOverPower += validator.Power
		}
	}
	return demoted
}
