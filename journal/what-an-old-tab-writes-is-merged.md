# What a tab of an earlier release writes is merged

**Found by** a model that tested [the sealing of the browser's storage](the-browser-keeps-nothing-in-the-clear.md), which caused it.

**How it showed.** A tab of 0.3.0 stayed open through an upgrade, and a second tab was opened. A channel that was then joined in the first was gone after its reload. What was read there came back as unread.

**Cause.** The second tab moved the entries to the new vault, and the first wrote them again from nothing. The next move dropped each one whose name the vault had. Entries filed under the user's name, by still earlier releases, had the opposite fault: they replaced the vault's.

**Fix.** Both go through `Vault.takeOver`, which merges. Lists of channels and of read messages are united, and an unsent message keeps a stamp that either copy has. Cursors are opaque, so the vault's stays, and the united marks cover what was read past it. A sign-out moves the entries too, before it clears the plain ones. Drafts belong to their tab and were never moved.

**Tests.** `web/test/old-tab.test.ts` writes the entries as an old tab does. The tester's script, with a real tab of 0.3.0, passes too.

**Cost and limits.** No format changes. An old tab that finds no list shows `lobby`, so joining a channel there brings `lobby` back. A channel that the vault has already cannot be left from such a tab. New tabs show the merged list once any tab is loaded.
