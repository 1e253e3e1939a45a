SELECT * FROM orders WHERE id = 777777
SELECT * FROM orders WHERE id IN (5, 50, 500, 5000, 50000, 500000) AND status = 1
SELECT * FROM orders WHERE id BETWEEN 400000 AND 400099 AND status = 1
SELECT SUM(amount_cents) FROM orders WHERE id BETWEEN 400000 AND 450000 AND status IN (1, 2)
SELECT * FROM orders WHERE id > 600000 AND status = 2 ORDER BY id LIMIT 50
SELECT * FROM orders WHERE amount_cents > 1000 ORDER BY id DESC LIMIT 20
SELECT * FROM orders WHERE customer_id = 8732
SELECT * FROM orders WHERE customer_id = 8732 AND status = 1
SELECT * FROM orders WHERE customer_id = 300 AND amount_cents > 500000 ORDER BY amount_cents DESC, id DESC LIMIT 10
SELECT * FROM orders WHERE customer_id = 1 ORDER BY created_at DESC, id DESC LIMIT 20
SELECT * FROM orders WHERE customer_id = 1 AND status = 3 ORDER BY created_at DESC, id DESC LIMIT 20
SELECT * FROM orders WHERE customer_id IN (700, 7000, 70000) ORDER BY created_at, id LIMIT 10
SELECT COUNT(*), SUM(amount_cents) FROM orders WHERE customer_id BETWEEN 8732 AND 8742 AND status = 1
SELECT status, COUNT(*) FROM orders WHERE customer_id = 20 GROUP BY status
SELECT SUM(amount_cents) FROM orders WHERE customer_id = 1 AND created_at BETWEEN '2024-01-01 01:00:00' AND '2024-01-01 01:01:00' AND status = 0
SELECT COUNT(*) FROM orders WHERE customer_id = 4000 AND DATE(created_at) = '2024-01-01'
SELECT MIN(amount_cents), MAX(amount_cents) FROM orders WHERE customer_id = 900
SELECT MAX(created_at) FROM orders WHERE id < 20000
SELECT EXISTS (SELECT 1 FROM orders WHERE status = 4 AND amount_cents > 2000)
SELECT c.id, SUM(o.amount_cents) FROM customers c JOIN orders o ON o.customer_id = c.id WHERE c.region = 777 AND o.status = 1 GROUP BY c.id
SELECT o.id, s.name FROM orders o JOIN statuses s ON s.id = o.status WHERE o.customer_id = 5000 AND s.name <> 'new'
SELECT o.id, c.region FROM orders o JOIN customers c ON c.id = o.customer_id WHERE o.status = 2 ORDER BY o.id DESC LIMIT 25
SELECT c.id FROM customers c WHERE c.region = 555 AND NOT EXISTS (SELECT 1 FROM orders o WHERE o.customer_id = c.id AND o.status = 3)
SELECT c.id, (SELECT o.id FROM orders o WHERE o.customer_id = c.id AND o.status = 1 ORDER BY o.amount_cents, o.id LIMIT 1) FROM customers c WHERE c.region = 999
SELECT COUNT(*) FROM orders WHERE status = 0 AND customer_id IN (SELECT id FROM customers WHERE region = 888)
SELECT SUM(amount_cents), MAX(status) FROM orders WHERE customer_id = 1
SELECT SUM(amount_cents), MAX(customer_id) FROM orders WHERE status <= 2 AND created_at > '2024-01-01 00:30:00'
SELECT * FROM orders WHERE status = 9 ORDER BY created_at DESC, id DESC LIMIT 10
SELECT s.name, SUM(o.amount_cents) FROM statuses s JOIN orders o ON o.status = s.id WHERE s.name IN ('paid', 'packed') GROUP BY s.name
SELECT * FROM orders WHERE status IN (0, 1, 2, 3) ORDER BY id LIMIT 20 OFFSET 5000
