SELECT * FROM features.sharded ORDER BY id
SELECT id FROM features.sharded FORCE INDEX (by_amount) WHERE amount = 3 ORDER BY id
SELECT * FROM features.children ORDER BY id
SELECT * FROM features.computed ORDER BY id
SELECT id FROM features.computed FORCE INDEX (by_label) WHERE label = 'item 2'
SELECT * FROM features.altered ORDER BY id
SELECT id FROM features.altered FORCE INDEX (by_amount) WHERE total > 100
SELECT * FROM features.rewritten FORCE INDEX (by_amount) ORDER BY amount
SELECT * FROM features.renamed ORDER BY id
SELECT * FROM features.families ORDER BY id
SELECT * FROM features.large_totals
SELECT * FROM features.nested
