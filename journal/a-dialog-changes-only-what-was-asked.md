# A dialog changes only what it was asked to

**First found by** the tester `pages`, a model (N96, N105).

**How it showed.** Renaming a room undid another owner's newer description. An import replaced an account that had a request, with no question. A refused search left the old results, and a banned sender had no *Unban*.

**Cause.** Each dialog went by what it had when it opened.

**Fix.** *Save* sends only the fields that were changed. *Import* reads the account first, and asks if it would lose anything. A search clears its results, and a sender's dialog looks up the ban.

**Tests.** `web/test/dialogs.test.ts`.

**Cost and limits.** The call `import` itself asks nothing.
