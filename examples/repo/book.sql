-- The lender's book, from the tables that `calltree mirror --as lender` keeps.
SELECT name,
       value->>'status' AS status,
       (value->>'interest')::bigint AS interest,
       (SELECT count(*) FROM calltree.events e WHERE e.name = 'accrued' AND data->>'repo' = repo.name) AS days_posted,
       (SELECT coalesce(sum(amount), 0)::bigint FROM calltree.postings JOIN calltree.events e USING (deal)
         WHERE e.name = 'repaid' AND data->>'repo' = repo.name) AS collected
FROM (SELECT substring(key FROM '^repos/repo/repo/(.*)') AS name, value FROM calltree.records) repo
WHERE name IS NOT NULL
ORDER BY name;
