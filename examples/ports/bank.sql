-- A bank's own table, and the functions by which it takes part in deals.

create table accounts (
  name text primary key,
  owner text not null, -- the member who must sign a payment from it
  balance bigint not null,
  -- What deals that have not ended yet may take from the balance, and may add to it.
  outgoing bigint not null default 0,
  incoming bigint not null default 0,
  check (balance >= outgoing) -- so the bank's own programs cannot spend what is held
) with (fillfactor = 50);

-- Holds all that either ending needs. It changes nothing unless it answers that it has.
create function calltree_try(id uuid, terms jsonb) returns jsonb language plpgsql as $$
declare
  args jsonb := terms->'args';
  payer accounts;
  amount bigint;
  own bigint;
begin
  if (terms->>'method' = 'pay' and args->>'amount' ~ '^[1-9][0-9]{0,14}$') is not true then
    return calltree_rejected('invalid', 'the method is pay, and takes from, to and a whole amount above zero');
  end if;
  amount := args->>'amount';
  select * into payer from accounts where name = args->>'from' for no key update;
  if (terms->'signers' ? payer.owner) is not true then
    return calltree_rejected('unauthorized', 'the payer''s account belongs to none of the signers');
  elsif payer.balance - payer.outgoing < amount then
    -- Other deals may yet free what they hold, or pay it in. This one will do neither before it ends.
    select coalesce(sum((hold->'args'->>'amount')::bigint), 0) into own
      from calltree_own_holds(id, terms) hold, unnest(array['from', 'to']) side where hold->'args'->>side = payer.name;
    if payer.balance + payer.incoming - own < amount then
      return calltree_rejected('insufficient', 'the payer has too little');
    end if;
    return calltree_busy();
  end if;
  update accounts set incoming = incoming + amount where name = args->>'to';
  if not found then
    return calltree_rejected('not_found', 'the payee has no account');
  end if;
  update accounts set outgoing = outgoing + amount where name = payer.name;
  return calltree_held(jsonb_build_object('reference', id));
end $$;

-- Ends a hold. It is called once for each, with the terms of its try.
create function calltree_end(id uuid, terms jsonb, confirmed boolean) returns void language plpgsql as $$
declare
  args jsonb := terms->'args';
  amount bigint := args->>'amount';
  paid bigint := case when confirmed then amount else 0 end;
begin
  update accounts set outgoing = outgoing - amount, balance = balance - paid where name = args->>'from';
  update accounts set incoming = incoming - amount, balance = balance + paid where name = args->>'to';
end $$;

-- A try has read that both accounts exist, so they must stay until it has ended.
create function keep_account() returns trigger language plpgsql as $$
begin
  raise 'account % is part of a deal that has not ended', old.name;
end $$;
create trigger keep_account before delete or update of name on accounts
  for each row when (old.outgoing > 0 or old.incoming > 0) execute function keep_account();

-- This one is optional. `calltree port audit` fails with each line that it returns.
create function calltree_audit() returns setof text language plpgsql as $$
begin
  return query
    with held as (select terms->'args' as args from calltree_holds where state = 'held'),
      owed as (select args->>'from' as name, sum((args->>'amount')::bigint) as total from held group by 1),
      due as (select args->>'to' as name, sum((args->>'amount')::bigint) as total from held group by 1)
    select format('account %s has %s outgoing and %s incoming, and its holds add up to %s and %s',
      name, outgoing, incoming, coalesce(owed.total, 0), coalesce(due.total, 0))
    from accounts full join owed using (name) full join due using (name)
    where (outgoing, incoming) is distinct from (coalesce(owed.total, 0), coalesce(due.total, 0));
end $$;
