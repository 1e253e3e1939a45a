SELECT COUNT(*) FROM orders
SELECT COUNT(*) FROM orders WHERE status = 1 AND amount_cents > 5000
SELECT * FROM orders WHERE customer_id = 77777
SELECT SUM(amount_cents), MIN(created_at), MAX(amount_cents) FROM orders WHERE status IN (1, 3) OR amount_cents < 500
SELECT status, COUNT(*), SUM(amount_cents) FROM orders GROUP BY status
SELECT customer_id, COUNT(*) FROM orders GROUP BY customer_id ORDER BY 2 DESC, 1 LIMIT 10
SELECT COUNT(DISTINCT customer_id) FROM orders
SELECT DISTINCT status FROM orders
SELECT * FROM orders ORDER BY created_at DESC, id LIMIT 10
SELECT COUNT(*) FROM orders WHERE (amount_cents + customer_id) % 7 = 0
SELECT DATE(created_at) AS day, SUM(amount_cents * status) FROM orders GROUP BY day
SELECT id FROM orders WHERE amount_cents = 1234 AND status = 1 ORDER BY id DESC LIMIT 1000
SELECT ROUND(SUM(amount_cents * 1e-2)), ROUND(STDDEV(amount_cents)) FROM orders
