# A list of rows compared strings as numbers

- **Found by** the independent model tester of SQL answers (`row_list_uses_scalar_rules`).
- **Symptom.** `(code, shop_id) IN ((7, 1), (8, 1))` also deleted `'007'`.
- **Cause.** Each element was compared as `=` compares it. MySQL converts a list of constant rows to the types of the left row.
- **Fix.** Error 1235 for a number in the position of a string. Applications send strings for string columns, and MySQL's
  own rule changes with the length of the list.
- **Test.** `TestGateway/compared_bounds`.
- **Cost.** That form is rejected.
