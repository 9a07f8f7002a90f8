" Highlighting for Offshoot's .flow programs.
if exists("b:current_syntax")
  finish
endif

syntax match flowFunction /\<\h\w*\ze\((\|<[A-Z{]\)/
syntax match flowType /\<\u\(\w*\l\w*\)\?\>/
syntax match flowKeyword /\.\@1<!\<\(treatment\|let\|if\|else\|try\|on\)\>:\@!/
syntax match flowKeyword /^\s*\(type\ze\s\+\h\|use\ze\s*"\)/
syntax keyword flowConstant true false none
syntax match flowNumber /\<\d\(e[+-]\d\|\.\d\|\w\)*/
syntax match flowComment /#.*/
syntax match flowSpecial /\\\([nrt"\\{}]\|x\x\x\)/ contained
syntax region flowString start=/"/ end=/"\|$/ contains=flowSpecial,flowInterpolation
syntax region flowString matchgroup=flowString start=/'''/ end=/''''\@!/
syntax region flowInterpolation matchgroup=flowSpecial start=/{/ end=/}\|$/ contained contains=ALL
" A raw string opens and closes alike, so only the start of the file tells which is which.
syntax sync fromstart

for s:group in ["Function", "Type", "Keyword", "Constant", "Number", "Comment", "Special", "String"]
  execute "highlight default link flow" . s:group s:group
endfor

let b:current_syntax = "flow"
