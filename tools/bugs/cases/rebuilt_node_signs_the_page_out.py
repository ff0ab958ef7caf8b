"""The page forgets a valid token for good, if it loads while its lost node is being rebuilt, though the sibling is well.

The manual's steps are to start a new node and then run `sibling add`. In between, that node serves the page with a policy
that names no sibling, and answers `401`. The probe of the sibling is blocked, so the page believes the `401`.

siblings.md: users outlast any one node, and a `401` without `Ledgerpost-Siblings` is from a wiped node.
Cause: `serve` (web/src/worker/cache.ts) prefers that page, and `forgetIfRevoked` (web/src/page/sign-in.ts) takes any `401`.
With --control nothing takes the lost node's address.
"""

from ..drivers.pages import run_steps

run_steps(__file__)
