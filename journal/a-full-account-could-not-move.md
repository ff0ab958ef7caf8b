# A full account could not move

**Found by** a model tester. Its export had 1.11 MB, and `import` took 1 MiB.

**Cause.** The limit was reckoned before accounts had levels and invitations.

**Fix.** `import` takes 4 MiB over HTTP, which TypeScript now uses for it, and so does the packaged nginx. Leaving things out of the export would have lost them.

**Test.** `full_account_cannot_move`.
