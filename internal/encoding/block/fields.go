package block

// DecodeFields is Decode with an empty key for each row.
func DecodeFields(rows *Rows, data []byte) error {
	return useLayout(data, func(layout *Layout) (err error) {
		rows.Reset()
		rows.Keys.ExtendUniform(layout.RowCount, 0)
		// The checksum of a column covers the row count.
		if len(layout.Columns) == 1 {
			return layout.VerifyColumn(0)
		}
		for index := 1; index < len(layout.Columns) && err == nil; index++ {
			err = layout.DecodeColumn(rows.addField(), index)
		}
		return err
	})
}
