package payment

import "sync"

// coalescer passes to process, one call at a time, all items that have arrived since the previous call.
type coalescer[T any] struct {
	process func([]T)

	mutex     sync.Mutex
	items     []T
	isRunning bool
}

// addItem does not block.
func (c *coalescer[T]) addItem(item T) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if c.items = append(c.items, item); !c.isRunning {
		c.isRunning = true
		go c.drainItems()
	}
}

func (c *coalescer[T]) drainItems() {
	for items := c.takeItems(); len(items) > 0; items = c.takeItems() {
		c.process(items)
	}
}

func (c *coalescer[T]) takeItems() (items []T) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	items, c.items, c.isRunning = c.items, nil, len(c.items) > 0
	return items
}
