-- A rename changes the definitions of the child tables, so it waits for their locks.
CREATE TABLE parent (id INT PRIMARY KEY)
CREATE TABLE child (id INT PRIMARY KEY, parent_id INT, FOREIGN KEY (parent_id) REFERENCES parent (id))
LOCK TABLES child READ
b> ALTER TABLE parent RENAME COLUMN id TO code &
SHOW CREATE TABLE child ~> REFERENCES `parent` \(`id`\)
UNLOCK TABLES
b> WAIT
LOCK TABLES child READ
b> RENAME TABLE parent TO renamed &
SHOW CREATE TABLE child ~> REFERENCES `parent` \(`code`\)
UNLOCK TABLES
b> WAIT
-- The session's own locks exclude neither its jobs nor its renames.
LOCK TABLES renamed WRITE, child WRITE
ALTER TABLE child MODIFY id DECIMAL(9)
ALTER TABLE renamed RENAME COLUMN code TO id
SHOW CREATE TABLE child ~> REFERENCES `renamed` \(`id`\)
UNLOCK TABLES
