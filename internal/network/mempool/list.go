package mempool

import (
	"container/list"
	"iter"
)

// linkedList is a typed list.List.
type linkedList[T any] struct{ elements list.List }

// listLink is the membership of a value in at most one linkedList.
type listLink struct {
	owner   *list.List
	element *list.Element
}

// pushBack moves value, whose membership is link, to the end of the list.
func (l *linkedList[T]) pushBack(value *T, link *listLink) {
	link.removeFromList()
	link.owner, link.element = &l.elements, l.elements.PushBack(value)
}

func (l *linkedList[T]) containsLink(link *listLink) bool { return link.owner == &l.elements }

// getFront returns nil for an empty list.
func (l *linkedList[T]) getFront() *T { return getValue[T](l.elements.Front()) }

// iterateValues allows the removal of the value that it yields.
func (l *linkedList[T]) iterateValues() iter.Seq[*T] {
	return func(yield func(*T) bool) {
		for element := l.elements.Front(); element != nil; {
			value := getValue[T](element)
			if element = element.Next(); !yield(value) {
				return
			}
		}
	}
}

func getValue[T any](element *list.Element) *T {
	if element == nil {
		return nil
	}
	return element.Value.(*T)
}

func (l *listLink) isLinked() bool { return l.owner != nil }

func (l *listLink) removeFromList() {
	if l.isLinked() {
		l.owner.Remove(l.element)
		*l = listLink{}
	}
}
