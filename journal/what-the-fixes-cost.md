# What the fixes since 0.3.0 cost together

Imitated slow machines ran `workloads/harborline.toml`, with 320 nodes on eight cores of an idle EPYC host. The two builds took turns, three runs each.

| build | acknowledged and delivered | publish p99, ms | packets a publish | CPU, s |
|---|---|---|---|---|
| 3d626c98 | all | 165, 168, 174 | 114 to 115 | 312 to 334 |
| with the fixes of read errors, holes and the socket, and most that were reverted | all | 166, 190, **201** | 114 | 318 to 336 |
| 3d626c98, an hour later | all | 160, 169, 192 | 114 to 115 | 317 to 331 |
| 6f4572a5, with the fixes of expiry and retries too | all | 163, 173, 194 | 114 to 115 | 327 to 347 |
| 3d626c98, a third time | all | 146, 158, 183 | 114 to 115 | 311 to 328 |
| 56b47c94 | all | 161, 166, 188 | 115 | 321 to 344 |
| 3d626c98, a fourth time | all | 173, 179, 184 | 115 | 314 to 321 |
| 289ffe54, with the fixes of strangers, blame and new streams | all | 170, 181, 184 | 113 to 114 | 336 to 350 |
| 3d626c98, a fifth time | all | 166, 170, 174 | 114 to 115 | 316 to 321 |
| 6759dec3, with those of overload and slow lines | all | 159, 176, 182 | 113 to 114 | 337 to 357 |
| 3d626c98, a sixth time | all | 149, 164, 177 | 114 | 311 to 330 |
| 355a2746, with those of windows, paces and changes of group | all | 168, 188, 192 | 113 to 114 | 338 to 348 |
| 3d626c98, a seventh time | all | 141, 176, **204** | 113 to 115 | 315 to 343 |
| 6ecd1574, with those of losses on three keepers | all | 165, 171, **202** | 113 to 115 | 322 to 371 |
| 3d626c98, with `--burst` | all | 234, 332, 352 | 103 to 104 | 365 to 376 |
| e663e257, with `--burst` | all, but for one publish | 179, 342, 434 | 102 to 104 | 384 to 403 |
| 3d626c98, with `--burst` again | all | 232, 290, 498 | 102 to 104 | 380 to 395 |
| 54d31b4e, with `--burst` | all | 260, 266, 324 | 102 to 103 | 379 to 398 |
| 3d626c98, with `--burst` a third time | all | 328, 448, 486 | 103 to 104 | 381 to 384 |
| 84b583de, with `--burst` and all fixes | all | 248, 260, 296 | 102 to 103 | 395 to 401 |

The plain runs in bold missed the target of 200 ms. The median CPU was 0.98 times that of 3d626c98 in the first comparison, 1.06 times in the second and 1.01 in the third. Three runs cannot tell that from chance.
In the next four it was 1.07, 1.08, 1.09 and 1.06 times, and the ranges lie apart. In the last it was 1.10 times, and they overlap. That cost is not traced. One burst took e663e257 4 s to recover from, and the others took none.

**Wrong guess:** that the working machine would do. While builds filled the same cores, a run of the socket's fix acknowledged 69%, and 712 deliveries had not come when it ended. That is the known [overload](an-overload-that-feeds-itself.md), as far as we can tell: 3d626c98 was not run under that load.
