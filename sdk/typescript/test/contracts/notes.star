# Keeps, copies and refuses text, for tests that need large values, wide trees or unfriendly words.

def write(ctx, key, text):
    ctx.put(ctx.submitter + "/" + key, {"text": text})
    ctx.emit("written", {"key": key})
    return {"text": text}

def copy(ctx, key, text, to):
    write(ctx, key, text)
    return ctx.call(to, {"key": key, "text": text})

def refuse(ctx, key, text):
    ctx.reject("unwanted", text)

def agree(ctx, other):
    ctx.require_signer(other)

def may_read(member, key):
    return key.startswith(member + "/")

NOTE = {"key": str, "text": str}

method(write, takes = NOTE, any_member = True, called_by = ["home/notes"])
method(refuse, takes = NOTE, any_member = True, called_by = ["home/notes"])
method(copy, takes = {"key": str, "text": str, "to": str}, any_member = True)
method(agree, takes = {"other": str}, any_member = True)
