package query

// planNodeBytes estimates one expression, select item or assignment of a plan.
const planNodeBytes = 128

// chargeNodes adds nodeCount nodes to the statement's memory. A plan can have many more nodes than its statement
// has tokens: * and omitted columns expand to all columns, and every reference to a common table binds it again.
func (planner *planner) chargeNodes(nodeCount int) {
	checkError(planner.memory.AddBytes(planner.ctx, int64(nodeCount)*planNodeBytes))
}
