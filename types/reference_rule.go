package types

// ReferenceRule is the number by which the API names the rule of ReferenceQuery.IsDuplicateOf. A later rule has a
// higher number and finds every use that this one finds. 0 stands for a check of identical references only.
const ReferenceRule = 2
