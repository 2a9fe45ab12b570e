-- What `calltree port deploy` puts beside a bank's own tables. It may be run again, and then replaces only the functions.

-- The port that these tables belong to. Each page of orders locks this one row, so pages take turns, whoever sends them.
create table if not exists calltree_port (
  only_one boolean primary key default true check (only_one),
  consortium bytea not null,
  name text not null,
  place bytea not null,
  pages bigint not null default 0,
  -- The tally of the confirmed ids, which a witness compares with the ledger's to find lost commits.
  confirmed bigint not null default 0,
  weight numeric not null default 0
);

-- One row for each id. No row may ever be deleted, since it is all that keeps a late order from taking effect again.
create table if not exists calltree_holds (
  id uuid primary key,
  state text not null check (state in ('held', 'rejected', 'busy', 'confirmed', 'cancelled')),
  terms jsonb,
  answer jsonb,
  tried_at timestamptz,
  ended_at timestamptz
);
create index if not exists calltree_holds_held on calltree_holds (id) where state = 'held';

-- The three answers that calltree_try may give.
create or replace function calltree_held(result jsonb default null) returns jsonb language sql stable as $$
  select case when result is null then '{"state": "held"}' else jsonb_build_object('state', 'held', 'result', result) end
$$;

create or replace function calltree_rejected(code text, reason text) returns jsonb language sql stable as $$
  select jsonb_build_object('state', 'rejected', 'code', code, 'reason', reason)
$$;

create or replace function calltree_busy() returns jsonb language sql stable as $$
  select '{"state": "busy"}'::jsonb
$$;

-- The terms of the holds that a try's own attempt has. An attempt is named by its first order, whose terms may leave that out.
create or replace function calltree_own_holds(id uuid, terms jsonb) returns setof jsonb language sql stable
set enable_seqscan = off as $$
  select hold.terms from calltree_holds hold
  where hold.state = 'held' and hold.id >= coalesce(($2->>'attempt')::uuid, $1)
    and coalesce((hold.terms->>'attempt')::uuid, hold.id) = coalesce(($2->>'attempt')::uuid, $1)
$$;

create or replace function calltree_weight(id uuid) returns bigint language sql immutable as $$
  select ('x' || encode(substr(sha256(uuid_send(id)), 1, 8), 'hex'))::bit(64)::bigint
$$;

-- These two turn an error in the bank's function into an answer. Each call is a subtransaction, and many of those in one
-- transaction slow the whole server. So they are used only for a page that has failed without them.
create or replace function calltree_try_carefully(id uuid, encoded bytea, out terms jsonb, out answer jsonb, out failure text)
language plpgsql as $$
begin
  terms := convert_from(encoded, 'UTF8')::jsonb;
  answer := calltree_judge(id, terms);
exception when others or assert_failure then
  if terms is null and left(sqlstate, 2) in ('22', '54') then
    answer := calltree_rejected('invalid', 'the terms are not JSON that PostgreSQL can store in ' || getdatabaseencoding());
  else
    answer := calltree_busy();
    failure := sqlerrm;
  end if;
end $$;

create or replace function calltree_end_carefully(id uuid, terms jsonb, confirmed boolean, out failure text)
language plpgsql as $$
begin
  perform calltree_end(id, terms, confirmed);
exception when others or assert_failure then
  failure := sqlerrm;
end $$;

create or replace function calltree_judge(id uuid, terms jsonb, out answer jsonb) language plpgsql as $$
begin
  answer := calltree_try(id, terms);
  if (answer->>'state' in ('held', 'rejected', 'busy')) is not true then
    raise 'calltree_try must return calltree_held(), calltree_rejected() or calltree_busy()';
  elsif octet_length((answer->'result')::text) > 1024 then
    raise 'the result of calltree_try is larger than 1024 bytes';
  end if;
end $$;

-- Carries out a page of orders, and returns a row for each.
create or replace function calltree_carry(for_place bytea, verbs text[], ids uuid[], encoded bytea[], carefully boolean)
returns table (reply jsonb, failure text, started timestamptz, page bigint) language plpgsql as $$
declare
  given record;
  hold calltree_holds;
  confirms bigint := 0;
  weights numeric := 0;
begin
  started := pg_postmaster_start_time();
  select pages + 1 into page from calltree_port where place = for_place for update;
  if not found then
    raise 'this is another database than the one that the port has been opened for' using errcode = 'invalid_catalog_name';
  end if;
  -- A page gives way to the bank's own transactions, well before PostgreSQL would end one of them as deadlocked.
  perform set_config('lock_timeout', case when carefully then '2ms' else '200ms' end, true);

  for given in select * from unnest(verbs, ids, encoded) as orders (verb, id, terms) loop
    failure := null;
    select * into hold from calltree_holds where id = given.id;
    if hold.state is null and given.verb = 'try' then
      if carefully then
        select * into hold.terms, hold.answer, failure from calltree_try_carefully(given.id, given.terms);
      else
        hold.terms := convert_from(given.terms, 'UTF8')::jsonb;
        hold.answer := calltree_judge(given.id, hold.terms);
      end if;
      hold.state := hold.answer->>'state';
      insert into calltree_holds values (given.id, hold.state, hold.terms, hold.answer, now());
    elsif hold.state is null and given.verb = 'cancel' then
      hold.state := 'cancelled';
      insert into calltree_holds (id, state, ended_at) values (given.id, hold.state, now());
    elsif hold.state = 'held' and given.verb <> 'try' then
      if carefully then
        failure := calltree_end_carefully(given.id, hold.terms, given.verb = 'confirm');
      else
        perform calltree_end(given.id, hold.terms, given.verb = 'confirm');
      end if;
      if failure is null then
        hold.state := case given.verb when 'confirm' then 'confirmed' else 'cancelled' end;
        update calltree_holds set state = hold.state, ended_at = now() where id = given.id;
      end if;
      if hold.state = 'confirmed' then
        confirms := confirms + 1;
        weights := weights + calltree_weight(given.id);
      end if;
    end if;
    reply := case when hold.state = hold.answer->>'state' then hold.answer else jsonb_build_object('state', hold.state) end;
    return next;
  end loop;

  -- Even a page of repeated orders writes, so that its commit waits until all that it has read is as safe as a commit.
  update calltree_port set pages = pages + 1, confirmed = confirmed + confirms, weight = weight + weights;
  -- These come last, so that the bank's functions cannot undo them. The commit waits for the disk of any synchronous standby, and
  -- the connector is warned if that wait is cancelled.
  if current_setting('synchronous_commit') <> 'remote_apply' then
    perform set_config('synchronous_commit', 'on', true);
  end if;
  perform set_config('client_min_messages', 'warning', true);
end $$;
