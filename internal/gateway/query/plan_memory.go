package query

// planNodeBytes estimates one expression, select item or assignment of a plan.
const planNodeBytes = 128

// chargeNodes adds nodeCount nodes to the statement's memory. A plan can have many more nodes than its statement
// has tokens: * and omitted columns expand to all columns, and every reference to a common table binds it again.
func (binder *binder) chargeNodes(nodeCount int) {
	checkError(binder.memory.AddBytes(binder.ctx, int64(nodeCount)*planNodeBytes))
}
